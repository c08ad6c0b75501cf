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

Both latencies still miss their bounds of 10 and 20 ms. The last two changes have no run at full size here.

## What remains

In that run, a transfer took about 0.5 µs in the tables, so a batch of 8,000 delays its reply and all reads behind it by 4 ms, and `mission` already uses 9 of the 10 ms.
The lookups of holds and references could move to the threads that prepare a batch. Balance reads take 0.4 µs for each account on the apply thread.
Statements run at a lower priority than commits, and their threads waited about 1 ms for a core for each statement.
