# What `mission` and `million` wait for with shared cores

**Both still miss a p99 of 10 ms.** A temporary build recorded the time of each stage of each large request, and of every disk call. It ran on two idle 32-vCPU machines
with one disk each, and with 40 million accounts. All runs were verified, and they mix the variants below.

| Machine | Load | Steal (cores) | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| A | `mission`, 110 s | 0.00 | 6.7 | 14.5 |
| B | `mission`, full | 0.00 | 6.5 | 12.1 |
| A | `million`, 70 s | 0.08 | 7.3 | 155 |
| B | `million`, 80 s | 0.25 | 9.3 | 107 |

## The median

These are the medians of a full batch from another zone than the primary's, on A. They add up to 5.9 ms, and the median of the total is 6.7, since most batches are delayed somewhere.

| Stage | ms | Cause |
|---|---|---|
| Until the client sends | 0.13 | |
| The copy's first byte at the primary | 1.55 | The link takes up to 1.2. |
| Its last byte | 0.33 | |
| The entry point's checksum at the primary | 0.43 | One thread of the client sends the copy, and then the original. |
| The header at the backups | 1.42 | The link again |
| The log write | 1.14 | Four replicas write to the one disk at once. The primary's write takes 0.69. |
| Acknowledgements | 0.38 | |
| Apply | 0.20 | |
| The reply | 0.29 | |

## The tail

**The disk is slow after the accounts are loaded.** On A, 17 of the 20 slowest episodes were in the first 18 s, mostly in log writes of 5 to 63 ms. Some came seconds after the load's last
checkpoint had ended, so pacing cannot prevent them all. The host's writeback is the probable cause.

**Without the seconds of a slow disk, the p99 of `mission` was still 10.5 ms on B.** No stage dominates. The slowest 3% lose 0.3 to 0.8 ms in each of six stages. The event loops ran for 2.9 s and waited
for a core for 1.6 s, mostly behind other threads while over 25 cores were idle. In seven of the eight slowest batches, apply paused for 6 to 11 ms.

**`million` follows the disk's slow phases,** which took half of the run on B. Its median was 20 ms within them. Outside them, its p50 was 6.0 ms and its p90 8.6, and log writes were the largest part of the tail there too.
A replica wrote 44 MB/s of log, 23 of history and 10 of chunks, and read 11. No way was found to lower those by much without a new format.

## Variants

They alternated every 400 or 500 ms within a run. The figures are in ms, and the noise of a median or mean of `mission` is about 0.1 ms.

| Variant | Result | Verdict |
|---|---|---|
| Polling during a commit | The mean of `mission` fell from 6.92 to 6.44. | [Adopted](polling.md) |
| `SCHED_BATCH` for the workers that prepare batches, or for all computing threads | 6.78 and 6.82 | Within the noise |
| Computing threads use only half of the cores | 6.73, and 6.72 if the others use the other half. In `million`, 6.53 against 6.59. | Too little for a limit on the cores |
| The apply thread is woken after the step's messages are sent | 6.96 | No gain |
| One worker prepares a batch instead of three | The median rose from 6.61 to 7.01. | Slower |
| The idle superblock write after 1 s instead of 0.1, with the next row | The median was 6.75. | No gain |
| Checkpoint writes in the idle I/O class | The p90 of `million` fell from 37 to 27. | Not adopted. It stays far from 10 ms, and such a write can starve for 10 s while it holds a lock of the file system. |
| [No write of the inode](polling.md#not-adopted-skipping-the-inode) | A log write takes 0.15 to 0.23 less, and the median was 6.54. | Unsafe |
| No scrubbing | A log write of `million` takes 0.1 less. The slow phases stay the same. | Only a diagnosis |

## The thread that prefaults the heap

On B, only replicas 0, 2 and 4 had that thread, so both groups applied the same requests at the same time.

| Commands of the apply thread | With it | Without it |
|---|---|---|
| `mission`, over 5 ms | 3, 4, 2 | 7, 4, 11 |
| `mission`, over 10 ms | 0, 0, 0 | 1, 1, 3 |
| `million`, over 5 ms | 20, 22, 16 | 16, 23, 26 |

It stays. It prevented about half of the long pauses of `mission`, and such pauses make its slowest batches while the disk is fast. That is one run with small counts, and `million` shows no difference.
