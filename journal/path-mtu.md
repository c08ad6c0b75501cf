# The packet size of a path

## Problem

Packets had a fixed size of 1,452 bytes. With an MTU below 1,480 no connection was established (`small_mtu.toml`), a
route that changed to such an MTU stopped the cluster (`mtu_drop.toml`), and jumbo frames needed a setting on every
process. The size was fixed because random loss was expected to shrink it, which nobody had measured.

## Options

**quinn's discovery, steered from outside.** Built first, and kept in the commit "Discover the path MTU with quinn's
search and black hole detector". It needed bounds per kind of connection, copies of its probes, and an early probe timeout:
while data waits, our PINGs share a full packet with it, vanish too, and keep restarting the only timer that sends
small packets. It then passed `mtu_drop` with a gap of 20 ms. I had guessed from the source that false black holes would be rare.
They were not. Fallbacks on one connection while 100 messages of 512 KiB went each way, one run each:

| 30% loss | MTU 1,500, quinn | MTU 9,000, quinn | Own probes, either MTU |
|---|---|---|---|
| Independent | 39 in 1.5 s, and 1 before | 0, and 9 before it reached its size | 0 |
| Bursts of 10 | 0 | 0, and 1 before | 0 |
| Bursts of 100 | 1 | 1 | 0 |

The likely cause is in `mtud.rs`: an acknowledged probe raises the size that a later ACK must match, so the losses among
the packets of the old size that followed the probe all look suspicious, and four of them restart the search. Its search also
costs each connection 21 lost probes on a path of 1,500 bytes, each with a probe timeout, and there are 60,000 connections with 10,000 clients.

**Not built.** A fixed size per connection with a reconnection for each change costs 60,000 handshakes and the queued
messages. Fragments below QUIC turn 30% loss into 51%. A cipher that reports a longer tag to shorten packets costs a
copy of each packet and falsifies the bytes in flight. A patched quinn cannot be published.

**Own probes, per path.** Chosen. quinn has no setter for the size, but `path_changed` reads it from the connection's
configuration again, and its detector ignores packets up to `min_mtu`. So each connection has its own configuration, which one `unsafe` line
changes under the conditions of `Arc::get_mut_unchecked`. The RTT and the congestion controller are carried over the same way.

Probes outside QUIC have three advantages over padded PINGs. All connections to an address share them. Their loss is no
congestion signal and causes no timeout. And all sizes go out at once, so a search takes one or two round trips instead of 30.

The fallback needs no estimate of the loss. Small and large probes go out in pairs, so without a black hole each
echo is equally likely to be either, and 30 small ones in a row have a probability of 2^-30. In the unit test's model, 6 million
round trips without an ACK at 30% loss caused no fallback; with a threshold of 10 that test fails.

## Results

Scaled down to a million accounts on an otherwise idle machine, with under 0.1 cores of steal time, one run each.

| Scenario | Build and data | p50 / p99 (ms) | Longest gap (ms) | Other |
|---|---|---|---|---|
| `small_mtu`, 20 s | Release, disk | 4.1 / **10.5** | 8 | Packets of 1,251 bytes on average, of 1,252 |
| `small_mtu`, 15 s | No LTO, memory | 4.0 / **11.2** | 9 | |
| `mtu_drop`, 27 s | Release, disk | 3.9 / 10.4 | 24 | Recovery in 1 s, no view change |
| `mtu_drop`, 30 s | No LTO, memory | 3.7 / 9.8 | 25 | Recovery in **6 s**, no view change |
| `loss_30`, 9 s | No LTO, memory | 17.5 / 44.4 | 18 | `a1dde4d`: 17.9 / 44.9, and 28 |
| `loss_30_failover`, 9 s | No LTO, memory | 17.9 / 52.3 | 83 | `a1dde4d`: 18.3 / 57.1, and 81 |

Bold figures miss their bounds. In the first run, the seconds with a p99 above 7 ms were the warm-up, the next four and one later. The run with jumbo
frames had such seconds too before its fault, so the packet size does not seem to cause them. `recovery_s` allows twice the p99 from before the fault,
which one slow batch exceeds. Lowering the MTU of the loopback interface itself from 9,000 to 1,280 under load (`EMSGSIZE`), on a busy machine, gave a gap of 72 ms.

## Details that matter

- Older versions of Linux reject a batch of segments above the interface's MTU with `EINVAL`, and quinn-udp then turns
  segmentation offload off for good. The socket sends one segment alone, and restores offload if that gets `EMSGSIZE`. The kernel
  here is newer, so that branch has not run.
- A batch holds 65,507 bytes, so its segment count now depends on the packet size.
- The congestion controller discards its loss sample when the size falls, and its margin for noise uses the real packet size.
