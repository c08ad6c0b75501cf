# Threads on demand

## Problem

An idle ledger replica on 32 cores had 81 threads: 32 chunk readers, 12 query threads, 5 senders, 5 lanes of the history, 6 that
prefault memory, 3 that prepare batches, and 18 others. Below that limit it did not start. A restore, which starts up to 32 more,
panicked if one was refused, and a checkpoint stopped the replica if its writer was.

## Options

| Option | Verdict |
|---|---|
| The caller starts the thread, as in tokio's blocking pool | Not built. The event loop and the apply thread would wait for `clone`, and the new thread would inherit their pinned processor or a background thread's nice value, which it cannot lower. |
| Size each pool from the limit at the start | Not built. The idle count stays, and other processes of the control group take threads later. |
| One starter thread for the process | Chosen. It reads `pids.max` and `pids.current` before it starts threads. |

Senders, chunk readers, prefaulters and batch workers are *optional*: their callers already did the work when all were busy, and
now also do it until one has started. They leave 8 threads to the first thread of each other pool. A refused start is repeated every 100 ms.
A restore and a checkpoint run on their own thread if they get no other.

A pool's threads end together, 10 s after its last task, and not one by one. A steady load therefore starts no thread and touches no new stack.

## Result

An idle replica has 18 threads, and 24 in its first second. Three replicas with `pids.max` of 25, 30 and 40 committed 100,000 transfers/s with
18, 22 and 27 threads, restarted, and exported. With 21 one did not start, because the ledger's five prefaulters start before the replica's own threads.
The latency of commits was not compared with the earlier pools: the machine was overloaded.
