# Readers beside commits

## Problem

4,000 subscriptions on 20 clients raised an append from 3 ms to seconds. Six runs of `mission_export` had a p99 of 10.7 to 43 ms,
where `mission` had about 10.

## What an export shares with commits

Separate runs cannot resolve a millisecond on this machine, so a patched runner paused the export in every other second of one
run, at 300,000 transfers/s. `perf` recorded the processors, page faults and block requests. Each row is one run on an idle machine.

| Build, accounts | Export | p50 | p90 | p99 (ms) | Log write at p50, p99 (ms) |
|---|---|---|---|---|---|
| Before, 4 million, 1.2 cores of steal | Off | 6.77 | 10.29 | 13.2 | |
| | On, 5.2 million/s | 7.00 | 10.54 | 13.2 | |
| Before, 40 million | Off | 6.11 | 6.77 | 7.9 | 0.17, 0.79 |
| | On | 6.14 | 6.84 | 7.5 | 0.17, 0.78 |
| After, 40 million | Off | 5.55 | 5.93 | 6.6 | 0.13, 0.54 |
| | On | 5.62 | 6.06 | 6.5 | 0.12, 0.61 |

The guess that a steady export interferes was wrong. It takes 3.7 cores (1.5 in query threads, 1.2 in the client, the rest in network threads and
the emulator) and 130 MB/s of reads, on backups, and none of it was on the path of a commit. The slow runs did not recur. The lower
level of the last two rows comes from other changes.

The trace did show a transient: 345 page faults in the export's first second, in 72 query threads and their helpers. Each thread has its own heap,
and a channel hands reads to all of them in turn. The first touch of a huge page can stall a core for 10 ms (`ledger-tables.md`), and a run of 30 s has
only 560 requests, so six stalls set its p99. That is the likely cause of the slow runs, and is not proven. Reads now go to the idle thread with
the lowest index, the helpers have a low priority, and the exporter's thread in the runner has a long time slice. These were not measured one by one.

## Subscriptions

Every queue between a reader and a commit was first in, first out: the protocol's client events, the apply thread's commands, a network thread's
connections, and one stream per connection. Nothing held a reader to the speed of its link, so 200 subscriptions overran its queue of 64 MiB.

| Option | Verdict |
|---|---|
| A window of reads at the executor, in the core | The simulator would cover it. But the core cannot see how long a read takes, and a commit would wait for the whole window. |
| A limit on the polls that a connection has admitted | A poll at the tail costs nothing until one commit makes all of them large. |
| Turns by count | A reader of 512 KiB blocks gets 500 times the time of a reader of balances. |
| Turns by measured time, in the host, at each of the three threads (**chosen**) | One queue type. The core only bounds memory per connection. |
| Strict priority for commits | A saturated apply thread would answer no read. Reads keep a ninth. |
| Keeping every queued read | The client gives up after 400 ms and asks again, so an overloaded replica would answer only abandoned reads. They expire after 200 ms. |

`docs/network.md` has the figures. With the history unpaced, old records were read at 600 MB/s, and on a busy machine appends had a p99 of 18 and 35 ms
on the disk against 13 and 8.5 ms in memory. Large reads of the history now share the pacer's rule for reads of the log. The example has an almost idle log, and still reads
about as fast, so the pacer's gain is not measured; it matters on a disk with less bandwidth.

One run in six on the idle machine had a p50 of 37 ms with old records, with no lost packet and no slow block request. It did not recur in 23 runs under a
scheduler trace. In the one trace that was examined, no thread of the commit path waited for a core or for the disk for more than 0.7 ms, while a thread
that only checks certificates held its core for 11 ms. The readers' process touches 600 MB/s of new memory, and this virtual machine returns free pages to its host. A
program that only touched memory did not reproduce it, though.

## Logging

Network threads, the log writer and the monitor that joins the other threads all logged synchronously.

| Option | Verdict |
|---|---|
| `tracing-appender` | The final error message and a panic would still write to the blocked stream. |
| `O_NONBLOCK` on standard error | The flag belongs to the open file, which the parent shares. |
| Capturing events inside the library and replaying them on a thread | It would cover an application's own subscriber, but lose its spans and timestamps. |
| A bounded queue and a writer thread in `vsrlog-cli` (**chosen**) | It also carries the final error, and the output of `cluster`. |

## Readers yield on the client threads

Beside 3,000 subscribers, the stage timestamps showed at most 4.3 ms inside the replicas, while the writers measured a p99 of 30 ms. So the time was lost between a client and its entry point.
A client thread gave its connections their quanta in order of activation. Each ACK, poll and progress report of a subscriber activates one, so a request and its reply each waited behind hundreds.

Connections that were last sent the result of a read now have their own queue, which gets 200 µs in each turn. A reply moves its connection back. A connection that both reads and writes can still wait once among the readers.

These runs alternated on an idle 32-vCPU machine, with three replicas in memory and without link-time optimization. The writers alone had a p99 of 1.5 to 1.8 ms.

| Neighbor | Writers' p99 before (ms) | Now | Readers' items/s before | Now |
|---|---|---|---|---|
| 3,000 subscribers | 30.5, 24.8 | 4.9, 4.1 | 74,000, 103,000 | 95,000, 115,000 |
| 3,000 exports | 38.4, 44.1 | 12.3, 10.5 | 8.8, 8.1 million | 7.3, 8.5 million |

Subscribers now add less than 5 ms, and exports do not. The query threads of a replica then use 5.4 cores and wait for 3.5 more, and the slowest requests lose 4 to 11 ms before the apply thread, or on their way to
the primary. Whether those threads hold a lock or a core that a commit needs was not isolated. Each export encodes its own copy of a page, so sharing pages would remove most of that load.

`mission` (10 s, 2 million accounts, in memory) had a p50 and p99 of 5.02 and 8.62, and 5.08 and 11.54 ms before. It had 4.92 and 8.74, and 5.08 and 8.50 with this change and those of
[the prefetches](prefetch-before-ordering.md#three-more-causes).
