# Writing a checkpoint at a steady rate

## Problem

`million` had a p99 of 50 to 100 ms on a calm host. All six replicas wrote a checkpoint of 220 MiB in the same 3 s of every 7, to one disk.
A replay of that pattern without the product stalled the log for 24 to 243 ms at p99, and the same bytes at an even rate for 3 to 7 ms.

The product confirmed it. Each row has runs of 36 s of `0230f188`, which alternated on a dedicated 32-vCPU machine. *Steal* was at most 0.14 cores.

| Configuration | p50, p99 (ms) |
|---|---|
| Defaults | 12.0, 71; 14.7, 65; 10.8, 99 |
| `checkpoint_rate_mib_s = 1`, `log_retention_mib = 0` | 7.8, 35; 8.0, 50 |
| Only the first key | 9.8, 294 |

That rate is the log's plus 1 MiB/s, and never makes up for lost time. The last run had a stall of one second, probably from a late checkpoint.

## Design

The writer's rate is the remaining size divided by the remaining time (`checkpoint_pacer.rs`).

- **The size** is that of the previous checkpoints, relative to their entries, with a margin of 15%. A checkpoint of the usual size ends after 87% of the interval.
  After a late one, the next is planned to take half of that.
- **The time** follows from the share of the interval that the log has used since the capture. The rate of the last 250 ms would be too noisy for 19 batches a second.
- **An awaited checkpoint has no limit,** and a requested one has at least the configured rate. Only the primary knows of a request, so its heartbeat has a flag.
  Otherwise a backup would stop applying at the requested entry, with most of its previous checkpoint unwritten.
- **An overdue checkpoint slows admission evenly.** The writer reports how long it would still need at full speed, and the primary spreads the 128 MiB of overrun over
  that time. It used to admit half of them within 0.4 s, whatever the checkpoint needed, and almost nothing after 3 s.

The checkpoint's rate no longer depends on the throttle, on the factor for urgent work, or on the square of the log's rate. The throttle stays for transfers, restores and deletions, which have no deadline.

`checkpoint-tail.md` reports an earlier attempt, which failed because backups finished late and then stopped applying. The primary now waits for them.

**The cost is a longer replay.** A checkpoint is saved later, so a crash of `million` replays 0.9 to 1.9 intervals instead of 0.45 to 1.45, and one of `mission` that instead of 0.15 to 1.15.
Those figures are calculated. The unsaved records and the log's files grow by the same amounts.

**History is not written before the capture.** The journal is 20 of a checkpoint's 35 bytes for each transfer, and could be. The disk would see the same even rate,
and the replay would be half an interval shorter. But segments are named by a hash chain, so a state machine would need a second kind of snapshot. That was not built.

## Measurements

These are single runs on a second machine. The control had too much steal time to count.

| Run | p50 | p99 | p99.9 (ms) | Steal | Duration of a checkpoint |
|---|---|---|---|---|---|
| `million`, `0230f188` | 12.0 | 44 | 67 | 5.80 | |
| `million`, 48 s | 6.9 | 16.3 | 33 | 0.71 | 5.6 to 6.6 of 7.1 s |
| The same with `log_retention_mib = 0` | 6.6 | 14.6 | 21 | 0.56 | 4.5 to 7.3 s |
| The same with one encoding thread | 6.9 | 32 | 48 | 2.41 | 5.7 to 6.9 s |
| `mission`, 100 s | 6.2 | 8.4 | 11 | 0.00 | 23 and 32 s |

### What gained nothing

These variants alternated every 400 ms within those runs. The log's write is both ordered writes of one replica.

| `million` | Log's write: p50, p99 | Client: p50, p90, p99 (ms) |
|---|---|---|
| Unchanged, in parts of 256 KiB | 1.0, 3.3 | 6.88, 9.9, 13.7 |
| Parts of 64 KiB | 1.1, 3.8 | 7.05, 10.2, 27.3 |
| A part waits for up to 3 ms while the replica writes its log | 1.0, 3.3 | 6.78, 9.9, 14.3 |
| Both, with waits of 1 ms and no flush of chunks | 1.1, 3.0 | 6.93, 9.6, 13.4 |

| `mission`, about 580 batches each | Log's write: p50, p99 | Client: p50, p90, p99 (ms) |
|---|---|---|
| Unchanged | 1.3, 2.9 | 6.22, 7.3, 8.5 |
| Parts of 64 KiB that wait for the log | 1.3, 2.6 | 6.19, 7.3, 8.2 |
| **No background write at all** | 1.3, 2.8 | 6.23, 7.2, 8.9 |

So checkpoints are no longer a measurable part of the tail of `mission`. Parts of 128 KiB that wait gained 0.1 ms at p50 in two other runs, which does not repay a signal between the two writers.

## Deletions

On a file system with `discard`, freeing blocks occupies the device. Unlinking a segment of 15 MiB took 5 ms at the median, and truncating a file by 1 MiB took 0.8 ms.
Segments were deleted whole, at the rate of transfers. A segment is now unlinked first, and then truncated in steps of 1 MiB, from a quarter of that rate while the log grows.
A file with another hard link is left intact.

Those times are from a machine that other programs kept busy, where a log's latency beside them was noise. **The gain for clients was not measured.**
The chunk file still returns its surplus in one unpaced pass, which takes a state that has shrunk by 1 GiB.

## A third machine, with slow phases

These are single runs of `million`, with at most 0.05 cores of steal. The new build also has the core placement and the shorter commit path.

| Run | Share of the rate | p50 | p99 | p99.9 (ms) |
|---|---|---|---|---|
| `0230f188`, 30 s | 1.00 | 10.2 | 81 | 100 |
| New, 45 s, with `--stages` | 1.00 | 7.8 | **51** | 77 |
| `0230f188`, 30 s, with a busy loop on each of the 32 cores | 1.00 | 14.8 | 86 | 131 |
| New, the same | 1.00 | 36.2 | **2,290** | 2,894 |

**`million` misses its bound on this disk.** Its slowest 1% spent 33 ms in the log's write and 21 ms in its queue, and 6 ms elsewhere. Directly afterwards, a replay of the disk pattern had a p99 of 1.9 ms
for the logs alone, and 3.3 ms beside even background writes. Those replays took 8 s each and overwrote logs of only 256 MiB, so they do not show that the disk forbids 10 ms.
The next suspect is the size of the log's ring of files, which steady checkpoints enlarge: a replica used 4.8 GiB of disk after 45 s, against 4.1 after 30 s.

**With half of the processor time, the new build serves the load with a far worse tail.** No gap exceeded 45 ms, so a backlog formed, as it does when admission slows for a late checkpoint.
The cause was not isolated. The pacer may waste time that a starved encoder needs later, or the encoder may get less processor time on its one background core.
