# Measurements of the transport, the storage and the test tools

These runs were made at various commits before release 0.2.0, and were not repeated for it. `docs/benchmarks.md` has the current figures.

Unless stated otherwise, figures are from a 32-vCPU AMD EPYC virtual machine that other work loaded heavily.
Links have a 2 ms round trip, and loss applies to each packet in each direction.

## Loss

These runs have six replica processes on 14 of the cores, and 150,000 transfers/s. They are scaled down to
200,000 accounts and 8 to 20 s, with the data in memory, so syncs are free. Every run is verified, and each
figure is one run.

```sh
target/release/fernhollow bench scenarios/loss_30.toml --max-accounts 200000 --max-duration-s 12
```

| Network | Throughput ratio | p99 (ms) | Longest gap (ms) | View changes |
|---|---|---|---|---|
| No fault | 1.00 | 9 | 10 | 0 |
| 30% loss (`loss_30.toml`) | 1.00 | 45, 49 | 20, 20 | 0 |
| The same, while other programs took half of the cores | 1.00 | **178** | 46 | 0 |
| The same loss, and the primary dies (`loss_30_failover.toml`) | 1.00 | 71 | 52 | 1 |
| 30%, applied by the kernel | 1.00 | 39 | 28 | 0 |
| 30% in bursts of 10 packets (`mean_burst_packets`) | 1.00 | 79 | 30 | 0 |
| 30% in bursts of 100 | 1.00 | 215 | 80 | 0 |
| 50% | 1.00 | 101 | 32 | 0 |
| 60% | 1.00, 0.99 | 241, 326 | 39, 48 | 0 |
| 70% | **0.24** | 8,500 | 913 | 0 |
| 1% of packets damaged, 1 million transfers/s (`corruption.toml`), 2 million accounts | 1.00 | **82**, **149**, **83** | 15, 17, 21 | 0 |
| That load without damage, which saturates the 14 cores too | 1.00 | 204 | 18 | 0 |
| 1% damaged, 500,000 transfers/s | 1.00 | 40 | 18 | 0 |
| `corruption.toml` on 24 cores and the disk, 10 million accounts, 20 s | 1.00 | 39 | 10 | 0 |
| `loss_30.toml` likewise, 25 s | 1.00 | 39 | 20 | 0 |

The load is held up to 60% loss. Above that, the congestion controller takes the loss for congestion. Bold
figures miss the scenario's bounds. A large request takes five to ten round trips at 30% loss and waits for a
late host in each, so p99 is about that multiple of the emulator's lateness on a busy machine.
[Benchmarks](../docs/benchmarks.md) has the full-size scenarios.

A backup that flaps or receives nothing adds no latency that these runs can resolve. Its catch-up does
compete for a host that it shares: on 8 saturated cores, the second after 10 s of deafness had a p99 of 25 to
74 ms, against about 20 ms otherwise.

| p99 (ms) | No fault | Flapping | Deaf |
|---|---|---|---|
| 150,000 transfers/s, 20 s | 9.1 | 10.4 | 10.9 |
| `flapping_backup.toml` in 25 s, which has both faults | 13.6 | 12.7 | |
| 50,000 transfers/s on 8 cores, three alternating runs | 16, 17, 17 | 18, 18, 15 | 18, 15, 18 |

`scripts/kernel-loss.sh target/release/fernhollow` runs `loss_30.toml` in a new network namespace, where
nftables drops single packets and the emulator only delays them. It turns segmentation offload off, which
makes every packet more expensive than in the other runs.

## Congestion control

`cargo run --release -p vsrlog-transport --example network_bench` measures one connection through a relay.
Single runs of 3 to 6 s:

| Link | Figure | `delay` | `cubic` | `bbr` |
|---|---|---|---|---|
| No loss | 512 KiB at 10 MB/s, p50 / p99 (ms) | 3.3 / 6.4 | 3.4 / 6.6 | 3.2 / 163 |
| 1% loss | The same | 6.5 / 8.9 | Falls behind | 5.8 / 176 |
| 30% loss | The same | 14 / 25 | Falls behind | 19 / 157 |
| 0%, 1%, 30% loss | Saturated (MB/s) | 348, 239, 134 | 411, 6.1, 1.7 | 409, 293, 114 |
| 100 Mbit/s, 200 ms queue | MB/s; heartbeat p99 (ms) | 11.9; 8 | 12.1; 140 | 12.1; 20 |
| The same with 30% loss | The same | 11.4; 10 | 1.7; 3 | 7.9; 17 |
| 100 Mbit/s, 2 ms queue | MB/s; bytes dropped by the queue | 12.1; 26% | 12.0; 1% | 10.2; 73% |

The next table shares 100 Mbit/s between `delay` (the first figure, in MB/s) and a second flow.

| Second flow | 5 ms queue | 50 ms queue | 200 ms queue |
|---|---|---|---|
| `cubic` | 9.6 and 1.3 | 1.8 and 10.3 | 1.0 and 11.0 |
| `delay` | 5.7 and 6.3 | 6.3 and 5.6 | 6.3 and 5.5 |
| `delay`, repair traffic | 9.4 and 2.5 | 9.3 and 2.6 | 9.2 and 2.7 |

## Saturated links

A load above what the links carry waits at the clients for [credit](../docs/protocol.md#flow-control), and [flow control](../docs/protocol.md#flow-control) keeps the links busy with
entries that commit. These are single runs on six 4-core virtual machines, each capped in both directions, with 120 clients on a seventh. Every run is
verified, and none had a view change.

| Cap | Load in transfers/s | Goodput while the backlog drained | Longest gap | p99 before and after |
|---|---|---|---|---|
| 500 Mbit/s | 250,000, and 875,000 for 12 s | 617,000/s | 45 ms | 65 to 160 ms; 45 to 90 ms |
| 500 Mbit/s | Later in that run, 7,500,000 for 1 s | 613,000/s | 45 ms | 45 to 90 ms; 37 to 80 ms |

## Outages and restarts

| Situation | Behavior | First message afterwards (`network_bench recovery`) |
|---|---|---|
| An outage under 5 s | The connection and its queues survive. | At most 10 ms |
| A longer outage | The connection is closed. The dialer sends handshake packets continuously, at the PING interval. | At most 26 ms, after 7 and 20 s |
| The acceptor restarted | It answers with a stateless reset, whose key derives from its private key. Heartbeats elicit it, and so do the probes of an idle dialer, every 100 ms on one connection per socket and replica. A client socket that has sent no message for 3 s probes every 5 s. | At most 23 ms |
| It restarted with another private key | The dialer cannot verify the reset, and accepts it once the connection has been silent for 500 ms. | |
| The dialer restarted | Its new connection replaces the old one. | |
| A client vanished while idle | Its connection ends after 60 s. | |

## Decoding

`cargo run --release -p vsrlog-core --example measure_codec` decodes and verifies messages of 512 kB on one
core, and then rejects all of 220,411 damaged ones, 100 GB in total. Three runs on an 8-core virtual machine:

| A full batch as a `Request` or a `Prepare` | GB/s |
|---|---|
| As received: just copied from decrypted packets, and so in the cache | 14 to 18 |
| The same, including that copy | 7 to 9 |
| From memory | 10 to 18 |
| The limit of that memory: one load per cache line | 18 to 26 |

A `Prepare` of small requests is bound by their number instead: 0.4 to 0.7 µs each, in a build without
link-time optimization.

## Fuzzing

| Target | Input | Inputs in ten minutes, without a failure |
|---|---|---|
| `message` | A message of any command | 48 million |
| `fragments` | Reordered, duplicated, truncated and patched datagrams of large packets | Not measured |
| `packed_entries` | A `Prepare` of small entries in their packed form | 77 million |
| `executor` | A log of arbitrary entries, which is applied | Not measured |
| `replicas` | Patched messages among three replicas and a client, through restarts, state transfers and membership changes | Not measured |
| `membership` | A membership, or an operator's command or its result | 84 million |
| `wal` | Records of a data directory, which is then opened, read, scrubbed and written | 1.3 million |
| `superblock` | Its superblock | 2.5 million |
| `manifest` | The root and a page of a checkpoint's manifest | 28 million |
| `ledger_wire` | A request or a reply of the ledger | 26 million |
| `ledger` | Up to seven requests and queries, applied to a new ledger | 5,300 |

## Flooding

`cargo run --release -p vsrlog-cli --example measure_flooding -- cluster.toml` measures 500 small requests/s
beside a second client process, on a running plain log. With three replica processes on one 8-core virtual
machine, one run each:

| The second client | p50 / p99 (ms) | The same without shares |
|---|---|---|
| Is idle | 2.0 / 5.4 | 4.6 / 11 |
| Keeps 128 requests of 250 kB in flight | 6.6 / 17 | 117 / 227 |
| Keeps 16,384 requests of 64 bytes in flight | 14 / 35 | 19 / 44 |
| Sends reads and never reads the replies | 3.2 / 8.5 | 3.6 / 8.9 |
| Is stopped with SIGSTOP during its flood | 4.0 / 9.7 | 3.5 / 8.5 |

## Readers

`cargo run --release -p vsrlog-cli --example measure_readers -- cluster.toml` makes 250 appends/s to a plain log of 200 MB, beside 4,000
readers on 20 clients. These are two runs of 2 s each, with three replicas on an otherwise idle machine:

| The readers | Append p50 (ms) | Append p99 (ms) | Answers/s of the slowest and the fastest client, in the first run |
|---|---|---|---|
| Are idle | 2.3, 2.1 | 2.9, 2.9 | |
| Subscribe to old records | 2.3, **37** | 3.6, **147** | 57 and 71 |
| Subscribe to new records | 2.0, 2.1 | 2.8, 2.8 | 4,981 and 6,116 |
| Subscribe to old requests | 2.8, 2.2 | **63**, 3.9 | 259 and 344 |
| Subscribe to new requests | 2.5, 1.7 | 3.2, 2.7 | 3,443 and 5,243 |
| Repeat a linearizable read | 3.4, 2.2 | **89**, 3.4 | 6,838 and 10,810 |
| Repeat a status query | 2.5, 2.5 | 3.6, 3.8 | 5,874 and 6,034 |

The cause of the bold figures is not known. Four more runs with old records had a p50 of 2.4 to 3.1 ms and a p99 of 3.9 to 35 ms.

## Speed on loopback

`cargo run --release -p vsrlog-transport --example transport_bench` measures the transport alone.
Ranges span three runs.

| Measurement | Result |
|---|---|
| 512 KiB on loopback, client to primary | p50 0.9 to 1.1 ms |
| The same, primary to the second and to the last of five backups | p50 0.75 to 0.9 ms; 1.0 to 1.5 ms |
| One connection on loopback | 0.7 to 1.0 GB/s |
| 64-byte requests with replies, one client, 4,096 in flight | 0.95 to 1.2 million/s |
| Heartbeats alone, six replicas (two runs) | 13 to 16% of a core per replica |

## Storage

One replica on the ext4 virtual disk of a shared 32-vCPU AMD EPYC machine, beside heavy other load; the
range of three runs of `cargo run --release -p vsrlog-storage --example measure -- DIRECTORY`.

| Write | p50 | p99 |
|---|---|---|
| Append, 4 KiB | 0.12-0.17 ms | 0.40-0.62 ms |
| Append, 512 KiB, back to back, new segments | 0.40-0.59 ms | 0.8-4.9 ms |
| The same with a checkpoint every 500 writes, recycled segments | 0.29-0.40 ms | 0.8-1.3 ms |
| Append, 512 KiB, every 5 ms, new segments | 0.66-0.81 ms | 1.6-3.4 ms |
| Change of view (two writes) | 0.26-0.33 ms | 0.46-0.61 ms |

| Log | Opening | Reading all entries |
|---|---|---|
| 3.25 GB of 510 KiB entries | 1.9-3.0 s | 1.9-2.5 s |
| The same, trimmed to 0.10 GB | 0.14-0.17 s | 0.07-0.09 s |
| 0.52 GB of 160-byte entries | 0.60-0.70 s | 1.0-1.2 s |

Three runs of `--example measure_chunks` over 512 MiB, with one thread unless stated:

| Operation | 64 KiB chunks | 1 MiB chunks |
|---|---|---|
| Write to new space | 167-233 MB/s | 180-562 MB/s |
| Write to reused space | 241-344 MB/s | 659-977 MB/s |
| Read whole chunks | 678-802 MB/s | 1,361-2,651 MB/s |
| Read 1 KiB: p50; p99 | 56-88 µs; 97-210 µs | 63-94 µs; 116-153 µs |
| Read 1 KiB, 16 threads | 52,000-72,000/s | 52,000-74,000/s |

In one run on the same disk, `dd` overwrote at 1.2 GB/s (`bs=256K oflag=direct,dsync`) and read at
3.2 GB/s (`bs=1M iflag=direct`).

With 600,000 chunks, opening takes 0.32-0.33 s and leaves the process with 60 MiB of resident memory
(87 MiB at the peak). Freeing a random 1% takes 0.18-0.19 s, and rewrites most of both index files
(29 MB each).

## The network emulator

On a shared 32-vCPU AMD EPYC virtual machine, a 1 ms link delivers
about 60 µs late (p50), also for a 512 KiB burst to five replicas; a link without delay adds 70 µs to a
packet and 280 µs to that burst. It relays 2.5 GB/s on 2 cores, or 400,000 small packets/s on 7 (lateness
p50 30 µs, p99 12 ms on a busy machine). It supports 18,000 flows, which is about 2,500 client sockets, and
about 100,000 small packets/s per flow. Measure it with
`cargo run --release -p vsrlog-harness --example measure_emulator`.
