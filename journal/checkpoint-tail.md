# What a slow request waits for at 1,000,000 transfers/s

## Problem

Short runs of `million` had a p99 of 10 to 19 ms, and full ones 52 to 2,400 ms. A temporary build recorded every disk call, every
command of the apply thread and each thread's time in a run queue. Machines A to C each had 32 vCPUs and one virtual disk for six pinned replicas.

**The goals are not met.** On those disks, `million` still misses its p99 and `peak` its rate.

## Causes

**The disk has slow phases.** On A, about 15 of every 35 s were slow. The median write of the log then took 4 to 12 ms instead of 0.5 while a checkpoint was written,
and each such second had a client p99 of 25 to 77 ms. Checkpoints got 20 to 45 MB/s per replica. The period suggests the host's writeback, which cannot be seen from the guest.
A program of 12 threads reproduced that without the product. Six threads overwrote a log at 40 MB/s each, and six wrote new files, with variants that alternated every 0.5 s:

| Bulk writes of each thread | Log p50 / p99 in a fast round (ms) | In the worst round (ms) | Bulk rate in the worst round (MB/s) |
|---|---|---|---|
| 1 MB/s | 0.2 / 0.8 | 0.3 / 4.2 | 1 |
| 33 MB/s in 64 KiB | 0.3 / 0.9 | 0.9 / 7.3 | 32 |
| 33 MB/s in 256 KiB | 0.3 / 1.3 | 0.4 / 9.2 | 34 |
| 33 MB/s in 1 MiB | 0.3 / 2.4 | 0.4 / 16.3 | 34 |
| 60 MB/s in 64 KiB | 0.5 / 1.1 | 5.2 / 13.5 | 35 |
| 60 MB/s in 256 KiB | 0.3 / 1.5 | 7.6 / 23.1 | 46 |

**Seconds of latency come from the overrun limit.** If a slow phase makes a checkpoint take 10 s, admission nearly stops. `peak` needs about 70 MB/s of checkpoints, so it reached the limit in every run, and did not clear its backlog.

**A backup waited at the next `Checkpoint` entry.** The primary appended it once its own checkpoint was finished. A backup that finished later applied nothing meanwhile, and
every backup answers clients. In a trace of three replicas in memory, a backup's pause of 62 ms matched the client p99 of that period.

**Growing the memory for records coincides with pauses of apply,** of 20 to 64 ms. Memory was committed for 1.5 intervals, which a checkpoint of over 3.5 s exceeds. That probably made the
spike in seconds 16 and 17. That `mmap` waits behind the prefaulting thread is a guess.

**The commit path leaves no margin.** A calm second without any checkpoint has a p99 of 8 to 11 ms, with the recording on.

The guess that the checkpoint thread starves was wrong for these loads: it ran for 24 to 26% of the time, and waited for a core for 2%. Its priority stays.

## The bytes

Per transfer and replica, over 100 s on A:

| Writes | Bytes | |
|---|---|---|
| Log | 45 | About 37 of entries. The rest is padding and a trailer for each write, so it falls when the disk is slow. |
| Filling of new log segments | 1 | Only while the log reaches a new largest size. |
| History segments | 24 | The journal, the id index, closed runs of the account index, and copies of totals. |
| Other chunks | 11 | Increments of totals, open runs of the account index, and their merges. |

## Changes

| Change | Gain by itself |
|---|---|
| A group merges its open index runs halfway between two of its turns | All groups had merged within four checkpoints. The largest of 19 checkpoints fell from 293 to 261 MiB, and the mean from 228 to 224. |
| Up to four threads encode totals and index runs ahead of the writer. Merges use a counting sort, narrow rows are packed as one word, and sums have 64 bits until one carries. | The checkpoint thread's time for one checkpoint fell from 2.27, 1.92 and 1.72 s to 1.05, 0.80 and 0.91 s, and the unpaced duration from 2.6, 2.2 and 3.3 s to 1.3, 1.2 and 1.7 s. By a profile, all threads together do about 15% less work. These were not timed separately from each other or from the first row. |
| The primary defers the entry while an entry point has not saved the last checkpoint, by at most a quarter of the interval | A script shows that the backup keeps applying. The latency was not measured by itself. A backup can still wait for its collection of chunks. |
| Memory is committed for two intervals | It costs about 230 MB, by calculation. It was not timed by itself, and a longer overrun still pauses apply. |

The first two rows are from `apply_benchmark --ids 8000 --batches 14000 --transfers-per-s 1000000 --preview-kib 100000 --filter uniform` in memory, alternated on a busy machine.

## What failed

- **Spreading a checkpoint over its interval, in writes of 64 KiB.** The rate followed the previous checkpoint's size, and made up for lost time. Over 85% of the interval, backups often finished late,
  which revealed their wait. Over 75%, it was no better than the fixed pacing on C, and a slow phase finds more of the checkpoint unwritten.
  The commit "Spread a checkpoint over its interval, in writes that follow its rate" holds it, and the next one removes it.
- **Writing chunks without `O_DSYNC`,** with one sync before the index is saved. The rate in slow phases did not clearly rise, and the store's model test failed: there, a write
  that finds the disk full may lose the file's earlier unsynced writes.
- **A field in the heartbeat for an unfinished checkpoint,** to cover the collection too. It was stale until the next heartbeat, and with an extra heartbeat two scripts failed.

| Machine | Build | Load | Steal (cores) | Share of the rate | p50 (ms) | p99 (ms) |
|---|---|---|---|---|---|---|
| A | Before | `million`, 100 s | 0.02 | 1.00 | 6.7 | 46 |
| A | Before | `peak`, 30 s | 0.16 | 0.83 | 1,512 | 24,166 |
| B | New encoding, spread over 85%, unsynced chunks | `million`, 100 s | 0.05 | 1.00 | 5.8 | 30 |
| B | The same | `peak`, 40 s | 1.42 | 0.91 | 30 | 23,003 |
| B | New encoding | `million`, 50 s | 2.89 | 1.00 | 10.8 | 95 |
| C | New encoding and reserve, spread over 75%, deferral by the heartbeat's field | `million`, full | 0.04 | 1.01 | 11.9 | 326 |
| C | The same | `peak`, 40 s | 0.10 | 0.70 | 4,538 | 35,455 |
| C | New encoding and reserve | `million`, 100 s | 1.58 | 1.00 | 10.2 | 258 |

All runs were verified. The machines differ more than the builds do: the disk was slow for about a tenth of `million` on B, and for two thirds on C. The final combination has no run of its own.

## What remains

Halving the 35 bytes of checkpoints is out of reach, since a transfer's random fields take 19. A disk for each replica divides the load by six.
An overrun limit that follows the free memory would let `peak` pass a slow phase at its rate, but `overload` bounds the memory at 6 GiB.
