# Where the time goes at 2,000,000 transfers/s and at 150,000 requests/s

## Problem

Both loads are sustained, and both miss a p99 of 10 ms. Each stage got a temporary timestamp per op, and each thread's time on a core
and in a run queue was read from `schedstat`. All figures are single runs on the 32-vCPU machine, with up to nine cores of builds beside them.

## `peak.toml`

25 s at commit `74ed9a9` or shortly after: p50 7.4 ms, p99 30 ms. The ranges are over periods of 2 s.

A later full-size run without builds beside it had a p50 of 6.5 ms and a p99 of 13.6 ms.

| Stage | p50 (ms) | p99 (ms) |
|---|---|---|
| Primary to a remote backup | 1.5 | 2.5 to 7.0 |
| Waiting for the previous sync | 0.3 to 0.6 | 1.9 to 4.4 |
| Sync | 0.5 to 1.0 | 2.1 to 5.3 |
| From the op's assignment to its commit | 3.6 to 4.3 | 6.1 to 11.3 |
| From the commit to the end of apply | 0.3 to 0.7 | 4 to 37 |

The disk took 815 MB/s in 20,500 writes, well below its limit. The apply thread was on a core for 45% of the time. So neither is
saturated, and the guess that apply's cost sets the tail no longer holds. The threads ran for 20 cores in all, and waited in run queues for
8 more, while 12 cores were idle: this guest kernel packs threads (`time-slices.md`). The apply thread's stalls of 4 to 18 ms come in
clusters, as if it shared its core for tens of milliseconds. That was not traced.

Even without those stalls, the commit's p99 and the client's round trip add up to 8.5 to 13.7 ms.

| Tried | Result |
|---|---|
| Four cores for each replica, three runs | p99 139 to 1,237 ms against 75 to 218 ms, at an earlier commit. The primary needs 4.2 cores. |
| The default time slice for the apply thread and the ledger's workers | p99 137 against 134 ms, both on a busy host. |
| The same, without the workers | 44 and 104 ms, in two runs. |
| Every thread pinned to one core, by its load in half a second | Collapsed. Bursty threads shared cores, with each other and with the builds. |

Not tried: a core reserved for each apply thread; fewer threads, so that a request needs fewer wake-ups; striping a peer's stream
over several connections; and two syncs in flight.

## One transfer per request

`far_behind.toml` at full size had a p50 of 8.6 ms and a p99 of 17 ms. The commit takes 3.5 ms and apply 1.3 ms at p50. The load's clients
use 40 µs per request and the primary's client threads 21 µs, and both profiles are flat.

| 400 clients, 6 s each, before the heaps have stopped growing | p50 (ms) | p99 (ms) | Cores |
|---|---|---|---|
| The defaults | 9.9, 12.8 | 101, 214 | 20.4, 20.5 |
| Moderation intervals and send tick at 40 to 50% | 9.8 | 52 | 21.5 |
| 6 client threads instead of 12 | 9.2 | 59 | 18.6 |
| The same, and 3 on each replica instead of 6 | 10.8 | 51 | 18.2 |

No setting moves the median, so the cost per packet has to fall. Packets of clients that share a socket could share a QUIC connection, but
the scenarios give each client its own.

## Workers for the ledger's lookups

On 8 cores they lost to one thread (`account-pages.md`). On 32, `mission.toml` for 25 s had a p50 of 6.26 ms with and without them, and a p99
of 8.4 and 7.9 ms. The primary's time from commit to reply was 0.5 ms at p99 with them and 1.3 to 1.6 ms without. Three alternating rounds of 36 s on an idle machine
then showed the gain end to end:

| Variant | p50 (ms) | p99 (ms) |
|---|---|---|
| The defaults | 7.03, 7.30, 7.23 | 9.5, 9.6, 9.9 |
| Without the workers | 7.44, 7.91, 7.45 | 10.1, 11.4, 10.7 |
| The default time slice for the apply thread | 7.11, 7.50, 7.31 | 9.3, 14.3, 9.6 |
| No polling inside a large message | 6.95, 7.12, 7.07 | 9.2, 9.6, 9.5 |

So the workers and the long slice stay. The polling costs about 0.15 ms in each round here, though not in an earlier set of three, probably
because it holds a core on which another thread of the path has woken. It is still in the code, and is the first thing to remove.
