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
