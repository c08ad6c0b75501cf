# `pwrite` or io_uring for the log

## Problem

A sync is the largest part of a commit after the links. The guess was that most of it is the transfer of the bytes, and
that io_uring, or writing a request while it arrives, would shorten it.

## What a sync costs

One writer on an idle 8-vCPU virtual machine, overwriting with direct I/O every 8 ms, 150 writes each, in a small C program:

| Method, p50 and p95 in ms | 4 KiB | 368 KiB |
|---|---|---|
| `pwrite` with `O_DSYNC` | 0.77, 1.34 | 0.83, 1.16 |
| One io_uring write with `O_DSYNC` | 0.79, 1.13 | 0.87, 1.19 |
| A write linked to an `fdatasync` | 1.18, 1.62 | 1.15, 1.55 |
| One io_uring write, spinning on the completion queue | 8.0, 9.6 | 7.8, 10.0 |
| `pwrite`, 0.3 ms after a write to another file | 0.42, 0.84 | 0.50, 0.74 |

**The guess was wrong: the size hardly matters.** The time goes to waking the host's threads and halted vCPUs, twice: for the
write and for the flush. In a second program, four writers of 368 KiB took 1.99 ms, and 1.81 to 1.89 ms after the last part if
they wrote in two or four parts spread over 0.7 ms. So a request is not written while it arrives.

Spinning is ten times slower because a kernel worker on the same core issues the flush, and waits for the spinning thread's time
slice. That led to `time-slices.md`.

A write just before the real one saves 0.35 ms. It is not built: it only warms a virtual machine's idle disk, and at 490
requests/s the previous request has done that.

## End to end

Commit `e497eaf` sends every write through a ring per thread. Three alternating runs on an otherwise idle 32-vCPU machine, with the
default load, 2 million accounts and 10 s:

| | p50 (ms) | p99 (ms) | Cores per backup |
|---|---|---|---|
| `pwrite` | 5.36, 5.27, 5.27 | 7.8, 7.8, 7.7 | 0.48, 0.45, 0.48 |
| io_uring | 5.32, 5.35, 5.25 | 7.9, 7.8, 8.1 | 0.46, 0.45, 0.45 |

## Choice

`pwrite`. The log has one write in flight, so a ring has nothing to batch. It needs `unsafe`, and containers often block it.
