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
