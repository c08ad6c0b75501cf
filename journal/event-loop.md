# One event loop per replica

## Problem

A replica had a thread per peer, and any thread with an event ran the protocol, and other threads' sockets, under locks
(`thread-handoffs.md`). Two moderators and polling inside large messages contained the wake-ups. Profiles were flat, with
26 to 32% in wake-ups and scheduling. In `peak.toml` the peer threads woke 45,000 times per second for 6,500 requests.

## Design

The event loop owns the protocol and the sockets of the peers. Its iteration is receive, step, send, so a response carries
the ACK of what caused it. The WAL writer, the apply thread and the client threads only queue events.

Five copies of 512 KiB take one thread 2.5 ms, so something else must encrypt them:

| Option | Verdict |
|---|---|
| A second connection per peer for large messages, owned by a worker | Not built. Small and large submissions must stay in order, which would need sequence numbers across two connections that fail separately, and the two would compete in congestion control. |
| All replication on workers | Not built. Each `Prepare` would cost five more wake-ups. |
| The driver moves to a worker while it has bulk work (**chosen**) | One owner at a time, one connection, no change on the wire. It costs two wake-ups per peer and large message. |

The log keeps its thread. io_uring would save that wake-up, but the flush runs on a kernel worker anyway (`io-uring.md`),
and faults are injected through the blocking `Disk` trait.

## Roofline

On this virtual machine a packet that wakes its receiver costs the sender 11 to 30 µs, a wake-up with cold caches costs the
woken thread 25 to 75 µs, and a byte costs 1 ns on each side (`thread-handoffs.md`, `transport-threads.md`).

| Load | Least for the runtime's threads, six replicas | What sets it |
|---|---|---|
| `peak.toml` | 1.5 cores for bytes, and 1.1 for one round of 16 packets and 6 syncs per millisecond | 128 MB/s, received six times and sent five times |
| `single_transfers.toml` | 0.5 cores with warm caches, and 2.5 with about 100 cache misses per request | 10,000 QUIC connections, each used every 67 ms |
| Idle | 1.3 to 2.5% of a core | 250 heartbeats sent and 250 received per second, at 25 to 50 µs |
| A lone request | A sync of 0.4 to 0.8 ms, and 11 wake-ups of about 45 µs | |

## Results

All runs are on the 32-vCPU machine with nothing beside them, 1 million accounts, real syncs, and 4 s after 1 to 3 s of
warm-up. Runs this short include the first touch of the ledger's memory and its first checkpoint, 4 to 6 cores, and their
p99 means little. So the tables give the cores of the *runtime's threads*: event loop, senders, client threads and WAL
writer. **The host changed between two speeds that differ by a third,** with little steal time in either, so only
neighboring runs compare. Every run was verified.

### The event loop, against `ec9cdf7`

One pair each, without link-time optimization, and before entry points.

| | Before | After |
|---|---|---|
| `peak.toml`: cores of the runtime; its wake-ups/s | 7.1; 85,000 | 6.0; 61,000 |
| `peak.toml`: p50, p99 (ms) | 6.5, 43 | 7.0, 30 |
| `mission.toml`: p50, p99 (ms) | 5.4, 12.5 | 5.6, 11.5 |
| `submit`, 3 replicas: lone request (ms); rate | 0.81; 658,000/s | 0.79; 682,000/s |
| Idle replica | 5.3% | 4.4% |

It saves a sixth of the processor time and no latency: the wake-ups that it removes between threads return as those after a
sync and before a reply. The primary's loop is on a core for 75 to 81% of `peak.toml`, because it sends a round for
almost every request and batches only when it is late.

### Later changes, with entry points

| Change | Before | After |
|---|---|---|
| ACKs between replicas wait 1 ms for a message: packets with only an ACK in `peak.toml` | 12,600/s | 2,300/s |
| The same with the next row: cores of the runtime in `peak.toml` | 6.04, 6.13, 6.87 | 6.06, 7.05 (steal 0.2), 6.93 |
| The same: cores of the emulator | 2.10, 2.10, 2.13 | 1.92, 2.05, 1.96 |
| One wake-up for a range of small replies: throughput ratio of `single_transfers.toml`, overloaded on the slow host, with 6 client threads | 0.64, 0.62 | 0.57, 0.55 |
| 2 client threads instead of 6: the same ratio, in one pair; wake-ups/s of those threads | 0.69; 26,000 | 0.90; 9,600 |
| No ticks between idle heartbeats, and the monitor every 50 ms instead of 20: wake-ups/s | 566, 556 | 413, 332 |
| The same: an idle replica, both clusters at once, on the slow host | 6.1, 6.5% | 4.6, 5.7% |
| Links inside a zone bypass the emulator (**the harness's gain, not the product's**), `mission.toml`: p50; emulator's cores | 6.0 ms; 0.45 | 5.3 ms; 0.34 |

**The guess that a quarter fewer packets would save the replicas processor time was wrong.** A loop that batches only when it
is late spends what it saves on smaller batches. The delayed ACKs stay for the network's sake.

`single_transfers.toml` is limited by the load's own threads and the client threads, so these runs show no gain of the batched
replies, and perhaps a loss. Only with 2 client threads on the fast host did it keep up: a ratio of 1.01, a p50 of 8.3 ms and a
p99 of 96 ms, on 13.0 cores. Those two threads are up to 89% busy.

The first version of the idle ticks began one idle interval after the last action. It shifted the timing of two scripts,
`c01_new_primary_repeats_a_lost_reply` and `placement_replaces_a_slow_primary_and_not_an_overloaded_one`, which then failed.
The cause was not established. A replica is now idle only after a second without news, which no script of that kind reaches.

### Against `a1dde4d`, with entry points and direct links

| `mission.toml`, p50/p99 (ms) | `a1dde4d` | Now |
|---|---|---|
| 32 cores | 7.0/8.3, 6.7/9.2, 6.8/17.5 | 7.2/11.5, 7.3/10.5, 7.5/19.2 |
| Everything on 8 cores | 6.7/11.5, 6.5/10.2 | 7.1/24.3, 7.4/16.2 |

The median is **8% higher**, against a goal of 20% lower. It is the latency of a body of 360 KB, which now arrives whole at
its entry point and whole at the primary before it is ordered. Threads cannot recover that: see polling and pinning below.

On 2 cores at 20,000 transfers/s, the p50 is 17 and 20 ms, against 55 ms for `ec9cdf7`.

| `submit` of 64 bytes, 3 replicas, slow host | `ec9cdf7`, without link-time optimization | Now |
|---|---|---|
| Lone request (ms) | 1.26, 1.27, 1.29 | 1.63, 1.48, 1.55 |
| Requests/s in 1 s, with stalls of the disk | 316,000, 426,000, 116,000 | 423,000, 309,000, 152,000 |

On the fast host the rate was 820,000/s. The caller, the client thread and the primary's loop each spend 1.2 to 1.5 µs per
request, so 1.4 million/s needs all three halved.

## Tried without a gain

The latencies are the p50 of requests of 5,500 transfers, in two rounds, which were 6.2 and 5.9 ms without the change.

| Option | Result |
|---|---|
| Four processors for each replica, and eight for the harness | 6.5, 5.9 ms. The runner does not do it. |
| A processor of its own for each event loop and apply thread | 6.4, 5.4 ms. `network.pins_event_loop` does the first half, and is off. |
| Every network thread polls for 300 µs before it sleeps | 6.3, 5.4 ms, at twice the processor time. A lone request took 1.06 ms instead of 1.20. |
| Batching from 3,000 ops/s on, also of requests up to 64 KiB | 6.3 cores instead of 6.6 in `peak.toml`, in one pair. Not kept. |
| Reports of applied entries do not wake the loop | Not measured by itself. Not kept, because windows wait for them. |
| `sendmmsg` across peers | Not built. Entering the kernel is under 1% of the loop, and waking the receivers 15%, which it does not share. |

In `single_transfers.toml` a request costs its client thread about 40 µs. The profile is that of first touches of a
connection's keys, streams and counters, which lie in about 20 allocations inside quinn that cannot be prefetched from outside.
