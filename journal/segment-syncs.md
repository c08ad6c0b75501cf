# One sync for each history segment

## Problem

At 1,000,000 transfers/s a checkpoint writes 180 MiB in 3.1 of every 7 s, nearly all of it history segments. Each part of 256 KiB was a
write with `O_DSYNC`, so each replica flushed the device about 230 more times a second.

## What makes the tail

Temporary timers recorded every request, every log write above 3 ms, and every command of the apply thread above 2.5 ms. The runs were on an idle 32-vCPU machine
with one disk and four cores for each replica, while a commit still took two syncs. Latencies are in ms, weighted by transfers.

| Requests | `million`, 36 s: p50, p99 | `peak`, 16 s: p50, p99 |
|---|---|---|
| All | 6.6, 12.1 | 10.9, 74 |
| During a checkpoint | 6.8, 12.4 | 14.0, 77 |
| Outside one | 6.4, 11.6 | 8.8, 25 |
| With no slow write or command on any replica | 6.4, 11.0 | 7.8, 12.3 |

So the guess that checkpoints make the tail of `million` was wrong: they add under 1 ms to a p99 that the path of a full batch sets. At `peak` they do. The disk then
takes 824 MB/s, a checkpoint needs 3.9 s of an interval of 3.5, and its thread computes for only a third of that time.

## Options

| Option | Result |
|---|---|
| Write less | Not built. A checkpoint has 26 bytes for each transfer, of which the random bits of the id, two rows and the amount are 19. |
| Several writes in flight | Not built. The disk is the limit at `peak`, and each further write queues in front of the log's. |
| **Write the parts without `O_DSYNC`, and sync the file once** | Chosen. |

The two kinds of write alternated every 500 ms in the runs above. These are the requests during checkpoints:

| | `million`: p50, p99 | Slow log writes | `peak`: p50, p99 | Slow log writes |
|---|---|---|---|---|
| A sync for each part | 6.9, 13.0 | 204 | 14.8, 80 | 2,670 |
| One sync | 6.6, 12.3 | 118 | 13.0, 71 | 2,261 |

Whoever counts a file's blocks as stored syncs it first, since a killed process could always leave unsynced ones. A background copy can read the file while a
superseded job writes it, so in that case it syncs again after its read.

## Independent review

A model that did not write the change tested it with real processes. Shutting down ext4 without a flush could not show a missing sync: that test also passed when `fsync` of segments did nothing.
So a preloaded library recorded each unsynced write to a segment, and a power loss reverted half of those sectors. After 65 power losses and 28 kills of one or three replicas,
which left 58 files with unsynced writes, `verify` always passed and no acknowledged record was missing. With `fsync` disabled, `verify` failed after the second power loss.
The race between a background copy and a superseded job was only read, not tested.
