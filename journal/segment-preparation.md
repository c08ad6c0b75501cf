# Zero-filling segments ahead of the writer

## Problem

A synchronous write to `fallocate`d space also commits an extent conversion. With six writers, `fio`
measured p50 1.3 ms for such a 128 KiB write, against 0.13 ms for an overwrite by one writer. Until the
log is trimmed there are no segments to recycle.

## Options

One replica, three runs of `examples/measure.rs` beside other load:

| Append | Allocated only: p50, p99 | Zero-filled in 256 KiB steps, 1 ms apart: p50, p99 |
|---|---|---|
| 4 KiB | 0.22-0.31 ms, 0.44-0.74 ms | 0.13-0.15 ms, 0.40-0.43 ms |
| 512 KiB every 5 ms | 0.82-1.04 ms, 1.6-1.9 ms | 0.81-0.94 ms, 1.5-4.8 ms |

The gain is about 0.1 ms for small writes and within the noise for large ones: much less than the `fio`
figure suggested. Six replicas that share one file system journal were not measured here.

## Choice

Zero-fill, under the segment's final name. Preparing a temporary file and renaming it was rejected,
because the writer could not use a half-prepared file, and on a full disk that file would hold the very
space that is reserved for `ViewStart` entries. Instead each preparing write holds a mutex that the
writer takes only to switch segments, and the writer takes the next segment in whatever state it is.

The cost is one extra write of each byte, up to the preparer's pace of about 200 MB/s. That matters
when several replicas saturate one disk. Recycling trimmed segments removes it: a recycled segment
needs only a new number, because the position is under each header's checksum. See `log-trimming.md`.

## No zero-filling beside a fast log

**Problem.** The preparer's rate follows the log's, so a new cluster wrote every byte of its log twice. Creating the 40 million accounts of `mission` then exceeded what the
[test machine's disk accepts at full speed](disk-stalls.md), and one full run had log writes of up to 107 ms in its first seconds.

**Choice.** Zero-filling pauses while the log grows by more than 16 MiB/s. `mission` writes 7 MiB/s, so its own segments are still filled. [Without any filling](disk-stalls.md#packed-accounts), its median was higher.
A lower fixed rate was not tried, because it fills only the start of each segment of a fast log and still competes with it.

| One run each, on a dedicated machine | Written by six replicas while the accounts are created | Slowest batch of each of the first eight seconds, of which five are the warm-up (ms) |
|---|---|---|
| Before | 11.2 GiB | 12, 11, 11, 8, 7, 7, 8, 7 |
| With the pause | 6.4 GiB | 29, 13, 19, 8, 7, 8, 8, 7 |

The bytes are from `/proc/diskstats` in periods of 2 s. **Neither run had the stalls, so only the saving in bytes is shown, and no gain in latency.**
The cost is that the segment in use at the end of a burst is unfilled. Its writes take about [0.2 ms longer](lone-requests.md#the-first-segment), for up to 9 s of `mission`.

On a contended host, a later run with the pause wrote about 6 GiB and still had batches of 34 to 72 ms in its first nine seconds. So the pause does not end such stalls on every host.
