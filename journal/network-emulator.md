# The network emulator

## Problem

Scenarios need 2 ms round trips and packet faults between real processes, without root. A full batch
has about 3 ms to spare within the 10 ms limit and crosses the emulator four times (request, prepare,
acknowledgement, reply), so each crossing may add about 0.1 ms. Loopback UDP carries 0.3 GB/s with one
packet per call and 6.2 GB/s with GSO and GRO, and `peak.toml` needs about 0.8 GB/s.

## Decisions

Only the last one was measured against its alternative. The others were chosen by reasoning.

- **Batches in the kernel, packets in the rules.** A GRO batch is split, each packet gets its own
  fate, and survivors that are due within 20 us of each other are packed into one GSO batch again.
  30% loss then costs no more than no loss (1.75 against 1.84 cores for 2.5 GB/s offered).
- **Delay counts from the kernel's receive timestamp** (`quinn-udp` 0.6; the 0.5 that `quinn` uses is
  a second copy in the build). Waking the thread for the arrival is then hidden within the delay, and
  reported lateness includes the time in the receive buffer, which is where an overloaded relay is late.
- **`timerfd` in `epoll`.** It has no timer slack. Spinning was ruled out by the 2-core target, so one
  wake-up, about 50 us on this virtual machine, remains in every delay. It is not subtracted, because
  a packet that arrives early would flatter the system under test.
- **Bandwidth limits are virtual clocks**, so a due time is known at arrival and one heap serves all
  effects. A link's limit and an ingress limit are charged in parallel, which approximates a series.
- **Jitter keeps order within a flow.** The end of a burst therefore gets almost the full jitter.
- **The emulator never binds a replica's port**, which is free while that replica is dead.
- **Client flows are spread over all threads** with `SO_REUSEPORT`. See below. They have since been
  confined to one half of the threads: see `small-requests.md`.

## Wrong guess: one thread per pair of nodes is enough

The first version put each pair of nodes on one thread. That is right for replication, but all clients
of a zone send to the primary, and a small packet costs 9 us, not the 2 to 3 us that was expected
(presumably for waking the receiver, which is expensive in a virtual machine). With 400,000 packets/s
offered from 200 sockets to one replica, over a 1 ms link:

| Client route | Relayed | Lateness p50 / p99 | Kernel drops | Cores |
|---|---|---|---|---|
| One thread | 102,000/s | 78 ms / 125 ms | 290,000 | 1.0 |
| Nine threads | 400,000/s | 30 us / 12 ms | 0 | 6.6 |

The p99 of the second row was taken beside compilers and other tests, and has not been explained
further. One flow is still limited to one thread, or about 100,000 system calls per second.

## Figures

`cargo run --release -p vsrlog-harness --example measure_emulator`, on a shared 32-vCPU AMD EPYC
virtual machine, single runs. Time from the start of a burst until its last packet is read, p50 / p99
in microseconds, to five destinations at once. Load average about 5, before client routes were spread
(which does not change how one flow is relayed).

| Load per destination | No emulator | No delay | 1 ms | 1 ms + 0.1 ms jitter | 1 ms, 30% loss |
|---|---|---|---|---|---|
| One packet | 66 / 124 | 132 / 223 | 1,129 / 1,219 | 1,174 / 1,275 | 1,141 / 1,244 |
| 512 KiB | 231 / 337 | 510 / 706 | 1,284 / 1,455 | 1,386 / 1,628 | 1,312 / 1,479 |
| 500 MB/s | 63 / 146 | 137 / 303 | 1,118 / 1,409 | 1,192 / 1,387 | 1,116 / 1,243 |

A second run, while other builds were running, was much worse with and without the emulator: 146 /
1,458 and 1,254 / 2,547 for one packet, and 378 / 2,324 and 1,618 / 5,719 for 512 KiB. Benchmarks need
a quiet machine, and the lateness counters show whether they had one.

A link without delay is the weak case: there is no delay in which to hide the relay's receive and
copy, so a 512 KiB burst takes 280 us longer than without the emulator.

## Few cores

The test of `replace_all.toml` once found no first view in 61 s, on two cores that other programs used too. The emulator had
one thread per core, so a single thread relayed all packets between replicas, with the same share of the processor as each of
their threads. It fell seconds behind, and heartbeats and dials do not slow down for a queue. The emulator now has at least
twelve threads, which changes nothing from twelve cores on. On two cores beside four busy loops, in alternating runs:

| Threads | Time to the first view (s) |
|---|---|
| 2 | None within 35, three times |
| 12 | 5.1, 7.2, 6.0 |

Spacing heartbeats by the round trip would protect real links too. It was not built: after a pause of a process the smoothed
round trip stays high for many samples, and rarer heartbeats would then cause suspicions.
