# The reads and holds of `payments_day`

## Problem

`payments_day` had a median of 55 ms and a p99 of 0.5 to 1 s, and answered 53 to 79% of its reads. It kept 23 to 25 of 32 cores busy, and read 474 MB/s from the disk.

## What the profile showed

`perf` ran over the scenario at half its rates, with 1.5 million accounts and a checkpoint every 16 MiB, on a machine with other load. Each figure is from one run.

| | Before | With the first three changes below |
|---|---|---|
| Disk reads for each statement | 7.5 | 1.0 |
| Bytes read for each statement, background reads included | 47 kB | 13 kB |
| CPU time of the query and read threads for each statement | 610 µs | 240 µs |
| Cores of the six apply threads, reads included | 1.08 | 0.89 |

A statement read a directory and a block from each run of its group, and most runs have nothing of a quiet account. Each direct read also cost a handoff to another thread.

The roofline, by calculation: under the scenario's skew, a uniformly drawn account has about 0.8 stored transfers among its latest 20. That is 8,000 reads/s and 65 MB/s,
because a page spans two blocks. Decoding needs about 20 µs. The reads are now at that limit, and the CPU time is not: it is spread over context switches, allocations and cache misses.

## Changes

1. **A cache of the index,** in extents of 16 KiB. Pinning the open runs was rejected, because every ledger would pay 14 bytes for each account and a longer restart,
   also without statements. Loading whole chunks would read 350 MB within a second after a restart. Single blocks would take about 20 s to warm up. Neither was built.
2. **An exact index of the unsaved records** for each block of 16 pages replaces a Bloom filter for each of up to 1,800 pages.
3. **Holds and statuses.** Holds are in sharded hash tables instead of a B-tree. A status is found by the rank of its bit, so its address can be prefetched. Groups of 64 transfers
   load their holds, references and statuses in short loops. The change log overwrites a row's version, and reuses the slot of a row that came and went.
   By calculation, it had grown by 600 MB between two checkpoints. The bytes of checkpoints are unchanged.
4. **The search of unsaved records** still took 72 µs for each statement at full size: three dependent misses for each block, and a copy of the open page from another core's cache.
   It now prefetches all buckets, and the apply thread scans the open page instead of copying it.
5. **A thread prefaults the heap.** At full size, `clear_page` took 22% of the apply threads' time, about 10 ms for each huge page that the virtual machine had never touched.
   The thread allocates and frees 64 MiB to learn where the heap will grow, and commits that range. In a run with 2.5 million accounts, page clearing then vanished from the
   apply threads' profile, and fell from 26% to 5% of the checkpoint threads'. That run's latency was worse (p99 166 ms against 51), with three times the steal time, so it shows no gain in latency.
   [A later run](mission-tail.md#the-thread-that-prefaults-the-heap) had fewer pauses of apply with it.

The gains of the first three changes were not measured separately.

## Result

With the first three changes, one run of 30 s at full size was verified. It had pinned cores, `perf` for 8 s, and 2.3 cores of steal time.

| Median | p99 | Reads answered | Read p99 | Longest gap | Busy cores | Disk reads | Memory |
|---|---|---|---|---|---|---|---|
| 12.8 ms | **47 ms** | 100% | **91 ms** | 80 ms | 14 | 6,800/s, 130 MB/s | 6.7 GiB |

Both latencies missed their bounds of 10 and 20 ms.

## What the tail waited for

Probes timed each command of the apply thread, the queues of reads, and each read at its client. At full size, a read took 12 ms at the median, of which the replica's threads had 1.4.
Most of the rest was the confirmation: rounds were serial, so a backup's read waited for the backup's current round and then for its own, and each of those for up to two rounds of the primary.

*Small* runs had three replicas, 10 million accounts and half of the reads, in memory on 12 cores of a busy machine. *Full* runs had a 32-vCPU machine to themselves.
Apply times are medians for 400 kB of requests, about one full batch. The runs were not alternated.

| Change | Before | After |
|---|---|---|
| Read rounds overlap, at most one each millisecond and eight at a time | Read p50 11.7 ms, p99 30 (one small run with 1.6 cores of steal time) | p50 7.2 ms in one small run, p99 13 to 16 in four |
| Only deciding accounts change before the reply. Other totals, statuses, deadlines and the digest follow it. | 6.4 ms until the reply, 7.5 in all (one full run) | 3.3 and 3.6 ms, 6.1 in all (two full runs) |
| Addresses are computed first, and prefetched in a loop of their own | 3.5 ms, 5.8 in all (one small run) | 2.9 to 3.1 ms, 5.1 to 5.3 in all (three small runs with less steal time, so the gain is uncertain) |
| The prefaulting thread also commits the range that a checkpoint's allocations have skipped | 25 page faults of three apply threads in 20 s (one small run) | 10 (one small run) |

Overlapping rounds cost about 5% of a core more on a backup's protocol thread in the small runs. Giving the query threads the priority of the apply thread did not shorten their queue
(a p99 of about 5 ms either way), and was dropped.

With all four changes, one verified run at full length, with its failover and the probes, had 0.04 cores of steal time:

| Median | p99 | Reads answered | Read p99 | Longest gap | View changes | Busy cores | Memory |
|---|---|---|---|---|---|---|---|
| 7.0 ms | **14.2 ms** | 100% | 16.1 ms | 74 ms | 1 | 13 | 7.5 GiB |

## What remains

The p99 of writes misses its bound. A full batch waits 2.9 ms for its decision and occupies the apply thread for 5.7, so two close ones exceed 10 ms, of which `mission` already uses 9.
The largest items of the profile are page walks and cache misses in the tables of references, holds and statuses. The threads that prepare a batch could do those lookups, if the tables were shared.
The harness adds to the tail too: at the 99th percentile, its generator was 1.7 ms late and its emulator 1.0.

The cache of the index starts cold, so statements take 0.2 to 1.6 s in the first seconds of this load. A shortened run has a shorter warm-up, and measures those seconds: one of 40 s had a read p99 of 947 ms.
