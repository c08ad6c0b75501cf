# Who runs the protocol and the sends

## Problem

A request passed about 20 thread wake-ups. A small C program measured one on this kind of virtual machine:

| The woken thread had slept | Latency p50, p99 | Cost to the waker |
|---|---|---|
| 100 µs | 46, 157 µs | 11 µs |
| 3 ms | 90 to 135, 209 to 281 µs | 18 to 33 µs |
| 5 ms, and five are woken at once | 157 to 187, 351 to 883 µs | 90 to 101 µs in all |

A protocol step takes a few microseconds, and sending one packet costs the sender about what waking a thread does.

## Change

- The protocol is behind a mutex. A network, log or apply thread queues its event and runs the step itself, or leaves
  it to the thread that is running one. The protocol thread keeps the timers, and takes over at 25,000 client messages/s.
- A sender runs a parked driver itself if it has at most 64 KiB to send in all. The driver's deadline became a `timerfd`,
  so that the sender can move it.
- The log and apply threads wait on `std::sync::mpsc`. Crossbeam's `recv` yields four times before it sleeps, and a
  thread that has yielded on a busy core gets no wake-up.

## Result

`4766fbd` against `088b105`, three alternating runs each on an otherwise idle 32-vCPU machine, with 4 million accounts
and 6 to 12 s per run. The host withheld up to 4.5 cores during the last two loads, in varying amounts.

| Load | p50 before | p50 after | p99 before | p99 after | Cores per backup |
|---|---|---|---|---|---|
| `mission.toml` | 8.7, 8.2, 8.0 | 8.5, 8.0, 8.1 | 20.1, 10.6, 11.0 | 10.9, 10.6, 11.2 | 0.3 to 0.2 |
| `mission_mixed.toml` | 6.0, 5.8, 5.6 | 5.9, 5.6, 5.8 | 10.4, 9.4, 9.2 | 9.1, 9.0, 9.5 | 0.5 to 0.4 |
| One transfer per request, 400 clients | 10.1, 8.4, 9.6 | 9.7, 9.6, 12.0 | 62, 25, 45 | 19, 263, 25 | 1.3 to 1.1 |
| `peak.toml` | 25.2, 9.3, 9.5 | 10.0, 10.2, 10.2 | 129, 200, 80 | 39, 62, 59 | 2.2 to 2.0 |

**The guess of a 1 ms gain was wrong.** Six wake-ups left the path, and the median did not move beyond the noise. Inline
sends to five backups are serial, and each wakes the receiver, which uses up most of what was saved. The change stays
because it takes 10 to 30% less processor time, and an idle replica wakes half as many threads.

## A bug that it caused

A step read the clock and then drained the queue, including heartbeats that arrived after that reading. Their round
trips came out too short, and the primary yielded to a replica that seemed nearer. A step now takes only the events that
were queued before it read the clock.
