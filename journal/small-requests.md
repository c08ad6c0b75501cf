# Many small requests

## Problem
150,000 one-transfer requests per second from 400 clients saturated 18 cores: p50 460 ms, p99 1.5 s,
and spurious view changes in `backlog_view_change.toml`. Every request and every ACK was a system
call in the sender and two in the emulator, most with a wake-up, and the threads batched only because
they were already late. With 5,000 clients the cluster did not recover even after the load had ended.

**No figure here is from a quiet machine.** The load average was 15 to 75 on 32 vCPUs, from builds and
simulations. A dependent load from an array of 8 MiB took 163 ns, and the kernel (booted with
`sched_vcpu_pack`, and with autogroups, so `nice` has no effect between sessions) left our threads in
run queues for as long as they ran, while 4 or 5 vCPUs were idle. The p99 of 10 ms that
`far_behind.toml` needs has not been observed.

## Changes
1. **`WakeModerator`.** Above a rate threshold, a network thread wakes once per 200 µs, the protocol
   thread once per 500 µs, and an emulator thread once per 100 µs. Below it nothing changes.
2. **GSO across connections.** Single packets of one turn are grouped by address pair and size.
3. **Send ticks.** Above 40,000 requests/s the generator rounds send times up to 250 µs.
4. **Emulator threads.** One half relays between replicas, the other half for clients.
5. **Bundled ACKs.** A client connection delays an ACK for up to 5 ms or 3 packets, but not after a
   gap. The prober allows for that delay unless the path is lossy.
6. **One thread per load client**, with its socket, sender and reply tasks, instead of sender threads
   and a work-stealing runtime. Sockets get consecutive routes, so they spread evenly over a
   replica's client threads, of which there are now up to 6.

| 400 clients, 5 s | p50 | p99 | Cores |
|---|---|---|---|
| Before (under `perf`) | 462 ms | 1,513 ms | 14.4, saturated |
| 1 to 4 (under `perf`) | 110 | 560 | 15.1 |
| 1 to 4 | about 40 | 201 | 14.7 |
| All, over 20 runs | 9 to 120 | 69 to 1,014 | 9 to 16 |

Each change switched off by itself, one 3 s run each, at a load average of 42 to 59. The last five
rows belong to the second baseline. The two baselines differ by as much as most rows do, so only the
packet counts and the larger differences in processor time mean anything.

| Off | Client cores | Primary's client threads | All cores | Packets/s | p50 |
|---|---|---|---|---|---|
| Nothing | 2.6 | 1.3 | 10.5 | 271,000 | 28 ms |
| GSO across connections | 2.9 | 1.3 | 10.2 | 235,000 | 280 |
| Bundled ACKs | 3.0 | 1.5 | 10.7 | 304,000 | 42 |
| Moderation of network threads | 2.6 | 1.1 | 10.2 | 253,000 | 92 |
| Moderation of the protocol thread | 2.7 | 1.5 | 11.8 | 253,000 | 37 |
| Nothing | 2.9 | 1.5 | 12.3 | 269,000 | 32 |
| Moderation of the emulator | 3.0 | 1.6 | 12.5 | 292,000 | 21 |
| Send ticks | 3.6 | 1.7 | 12.7 | 325,000 | 18 |
| 12 client threads instead of 6 | 2.8 | 1.1 | 11.5 | 263,000 | 47 |
| 4 client threads on a replica instead of 6 | 2.7 | 1.3 | 12.0 | 285,000 | 21 |

A thread that waits in a run queue batches without being asked to, so this machine understates
moderation. The intervals should be tuned again on a quiet one.

**Costs.** 512 KiB requests at 1,000,000 transfers/s: p99 25.3 and 24.0 ms before, 26.3 and 24.8 ms
after. At 30% loss the p99 of a typical second is 40 to 50 ms before and after, but that of the first
second, before the prober has noticed the loss, rose from about 80 to about 125 ms.

## The overload that did not end
Counting sent frames by kind showed what kept 5,000 clients overloaded: each thread of each replica
sent 5,000 PINGs per second to one client socket, whose thread was too busy answering them to read
its replies.

| Change, cumulative | Result |
|---|---|
| At most 5,000 probes/s per driver; a retry resends 1 KiB instead of 64 KiB | 10,000 transfers/s after the load; no recovery |
| A turn receives up to 256 packets and runs up to 64 connections (before: 16 batches, and all) | 30,000/s; no recovery |
| About 500 probes/s per driver | 128,000/s during the load, and recovery |
| The same with 64 KiB retries | 75,000/s, and recovery |

`single_transfers.toml` (10,000 clients) has not passed, and was not run after the last change. With
so many clients a request costs about 45 µs in the client process.

## The view change with a backlog
A trace of a 157 ms gap: 62 ms of suspicion, 28 ms until the `ViewStart` commits, 50 ms to apply
52,000 entries, and about 15 ms to judge the queued requests. Other runs had gaps of 150 to 394 ms,
depending on the machine's load, and caught up within 0.04 s where that was recorded. One
run of 11, on a starved machine, never reached its backlog; the cause is unknown.

Nothing is answered while the backlog is applied, because routes exist only after `SessionsLoaded`.
Routing replies before that would remove up to 65 ms. That was built later (`RouteEarlyReplies`). It does not
help with entries that were queued for the executor before the clients resent their requests.

## Failures and wrong guesses
- **Thread affinity would halve the client's cost.** Change 6 took it only from about 26 to 17 to
  24 µs per request, and pinning those threads to cores gained nothing in cost. The profile is flat
  (quinn 20%, kernel 18%, tokio, the allocator and the transport 8% each), which suggests cache misses
  on per-connection state and not migration.
- **Three client threads**, for larger batches, saturated at about 30,000 requests/s each.
- **`sched_yield` in crossbeam's `recv`** was suspected of the protocol thread's time in run queues.
  Making it a no-op gave nothing that could be told from the noise.
- **Judging at most 4,096 submissions per step**, so that a new primary's first replies leave early:
  gaps of 303, 283, 152 and 242 ms against 346, 394, 232 and 150 ms. Inconclusive, and not committed.

## Second pass: counts, and the collapse of 10,000 clients

The figures below come from a nested virtual machine with 8 cores, on which a wake-up costs 120 to 180 µs
and runs of one binary differ by half, and from the 32-vCPU machine at a load average of 60 to 400. Most
runs are therefore scaled down, and **the p99 of 10 ms is still not observed**.
Each figure is one run unless several are listed.

### Roofline

| Per request | Least | Counted, 400 clients at 60,000/s |
|---|---|---|
| Packets through the emulator | 2, and 0.5 to 0.7 between replicas | 2.7 |
| `sendmsg`, in sender and emulator | 0.2 with one batch per socket and tick | 2.1 |
| `recvmmsg` | 0.2 | 0.9 |
| All system calls | about 1 | 5.0, of which 0.6 set a `timerfd` |
| Context switches | 0.3 | 1.1 |

With 10,000 clients a reply finds no request to carry its ACK, so the least is about 2.7 client packets. With warm
caches, four passes through QUIC of 1.5 µs and six applies would need about 2 cores at 150,000/s. The measured
costs are 25 µs per request in the client, 10 µs in the primary's client thread and 3 µs per apply. The profile is flat,
and its top entries are the first functions to touch a connection's state. So the packets are near their bound, and
the distance to the roofline is cache misses and wake-ups.

### What collapsed

10,000 clients at only 30,000 requests/s got 7% of that through, while every *backup's* client thread was busy.

| Amplifier | Change |
|---|---|
| Every client had last heard of a light load, so its first request sent `AwaitReply` to six cold connections | Only a report of the last 100 ms counts, and a reply with such a report sends it |
| Every timeout wrote to six replicas, and the second tried a relay, which can overtake the primary's queue and is then kept | Every third timeout writes to all; a relay is tried from the third on |
| Each message on a connection with a 2 ms RTT estimate met a queue of seconds, and quinn probed until it was acknowledged. Uprobes counted up to 7 packets per message on backups | `ProbeLimiter`, and an ACK delay of 25 ms, both from 256 connections per socket on |
| A late sender submitted its whole backlog before the socket's task got 200 µs. The heap grew, and page faults took half of the thread | It yields after 20 requests, and the heap is touched before the load |

| Cumulative | Throughput ratio |
|---|---|
| Before | 0.07 |
| All but `ProbeLimiter` | 0.19, 0.32 |
| All | 0.63, with all 8 cores busy |

### Other changes

- **Clients' events have their own queue.** Only they are moderated, at 1 ms instead of 500 µs for all events. That
  halves the `Prepare` messages for the same mean delay, because acknowledgements no longer wait for a tick.
- **A moderated thread only polls.** It used to sleep and then wait in `poll`, which is up to two wake-ups per interval
  and a `timerfd` setting per turn.
- **The emulator keeps a short burst together.** Jitter had split one GSO batch into several.
- **Send ticks of 500 µs**, and one zone per client thread, make the batches larger.

They were not measured separately: a build took 2 to 4 minutes, and the noise exceeds what each would show.

| 400 clients, 8 cores | Packets/s | Emulator cores | p50 | p99 |
|---|---|---|---|---|
| 40,000/s, before | 109,000 | 1.34 | 338 ms | 971 ms |
| After | 93,000, 85,000 | 0.99, 1.04 | 95, 53 | 228, 154 |
| 60,000/s, before | 132,000 | 1.17 | 471 | 1,361 |
| With this section's first three changes | 96,000, 96,000 | 0.97, 0.99 | 222, 876 | 445, 2,335 |

At 150,000 requests/s, on 24 of the 32 vCPUs beside other work, with 500,000 accounts on tmpfs, for 4 s:

| Clients, their threads | Throughput ratio | p50 | p99 | Cores |
|---|---|---|---|---|
| 400, 6 | 1.00, 0.93 | 11, 32 ms | 53, 769 ms | 19.6, 15.9 |
| 400, 12 | 0.83, 1.01, 1.08 | 650, 36, 231 | 1,247, 95, 592 | 12.2, 17.4, 9.3 |
| 10,000, 12 | 0.55 | 3,881 | 6,062 | 18.3 |

Only in the first run did threads rarely wait for a core. It had 2.07 packets per request, replication included, and
used 6.1 cores for the clients, 2.7 for the emulator, 5.2 for the primary and 1.1 per backup: the goal of 12 is
missed. Its six client threads were 90% busy, so this rate now gets twelve. The runs do not show whether that helps.

### An idle replica

| | Wake-ups/s | Protocol thread | Peer threads |
|---|---|---|---|
| Before | 645 | 4.0% of a core | 6.9% |
| With both changes | 355, 348 | 2.6%, 2.7% | 3.7%, 5.0% |

Dialers probed every 25 ms although heartbeats elicit the same reset; now every 100 ms, which accounts for the peer
threads. Sleeping from one heartbeat to the next instead of for a tick accounts for the other, but **was removed**: it
passed 20,000 seeds, yet the scripts `placement_leaves_a_far_zone_and_does_not_return_after_a_crash` and
`slow_link_carries_few_duplicates_of_chunks` failed in two of three merges, and the cause was not found.
Other threads add 0.7% and 90 wake-ups, so about 590 per second remain instead of 735, of which 250 are heartbeats. That is
8 to 10% of a core here, and would be about 4% at the 55 µs per wake-up of `transport-threads.md`.

### The demo on two cores

It sent about 16,000 packets/s even without replies from backups, and used 1.9 cores, half of it in the kernel. On
fewer than 6 cores it now has no replies from backups for small requests, a tick of 10 ms and a status query every 100 ms.
At 50,000 transfers/s that gave a p50 of 25 to 79 ms against 27 to 166 ms, with 1.7 cores: still saturated. So the rate
on two cores is now 20,000, which gave a p50 of 16 and 24 ms on that machine.

### Failed and rejected

- **A backup's progress as news only to the primary** would halve the heartbeats under load. Four scripts, three of them of placement and
  handover, failed with it. Two of them failed again without it (see above), so it is not proven to be the cause.
- **Padding packets to one size**, for longer GSO batches, was estimated at 0.4 cores. quinn pads only to the MTU.

## Third pass: a profile

3,000 clients sent 45,000 requests/s on 12 cores, which uses each connection as often as `single_transfers` does. A request took 61 µs on the clients' threads,
49 µs on the entry point's network threads, 12 µs in the emulator, and 7 to 10 µs on each protocol thread.

On both ends the kernel has 11 µs, quinn 9 to 10, the transport 7 to 8, and C code, which is mostly encryption, copies and the allocator, 8 to 10. No function has more than 5%, and
trivial ones that touch a connection first are among the largest. So no local change can give a third. That takes fewer connections, or fewer cache lines in each.
