# Why lone requests seemed slower in release 0.3.0

**Most of the difference came from the benchmark: each run's client selects a random entry point, and one that is not the primary adds a hop.** A real regression was that `Digest` entries interrupted polling.

## Problem

With one request in flight, `cc1362ef` was slower than `0230f188` in 11 of 12 pairs, by 0.03 to 0.12 ms in memory and by up to 0.46 ms on disk.
The suspects were the node's shared runtime, `Digest` entries, prewrites, staged apply and core placement.

## Counts

`perf` counted the system calls of each thread, on seven cores so that no thread polled. These are for each transfer to six replicas in memory, on a busy machine, so they include its heartbeats and seals.

| Thread | `0230f188` | 0.3.0 |
|---|---|---|
| The primary's event loop: `sendmsg`, `ppoll`, `futex` | 14.4, 8.6, 2.9 | 14.4, 8.2, 2.1 |
| A log writer: `pwrite`, `futex` | 2.8, 2.3 | 2.8, 1.7 |
| An apply thread: `futex` | 2.0 | 1.0 |

So there is no additional message, write or handoff, and no helper thread takes part. But for appends, the primary's event loop had 2.8 `sendmsg` in one release and 4.3 in the other.
The first run's client had selected the primary as its entry point, and the second a backup. On loopback all replicas are equally near, so both releases select one at random.

## With a fixed entry point

A temporary patch fixed the entry point in both clients. Cells have the p50 and p99 in ms of two alternating runs of 1.5 s, on a dedicated 32-vCPU machine with at most 0.08 s of steal time for each four runs.

| Entry point | Build | Append in memory | Transfer in memory | Append on disk | Transfer on disk |
|---|---|---|---|---|---|
| The primary | `0230f188` | 0.22, 0.39; 0.24, 0.45 | 0.29, 0.53; 0.29, 0.50 | 0.93, 1.33; 0.90, 1.41 | 1.27, 1.79; 1.19, 1.62 |
| The primary | 0.3.0 | 0.25, 0.46; 0.26, 0.40 | 0.34, 0.82; 0.34, 0.76 | 0.85, 1.42; 0.88, 1.24 | 1.42, 2.49; 1.20, 1.97 |
| A backup | `0230f188` | 0.28, 0.51; 0.29, 0.44 | 0.40, 1.12; 0.41, 1.10 | 0.99, 1.47; 1.14, 1.67 | 1.40, 1.98; 1.54, 2.34 |
| A backup | 0.3.0 | 0.26, 0.40; 0.32, 0.77 | 0.36, 0.83; 0.39, 0.95 | 0.96, 1.47; 0.98, 1.54 | 1.42, 2.45; 1.56, 2.42 |
| A backup | **With polling across digests** | 0.30, 0.62; 0.30, 0.47 | 0.43, 0.67; 0.44, 0.70 | 1.11, 1.75; 1.03, 1.52 | 1.38, 1.98; 1.38, 2.28 |
| A backup | Without core placement | 0.25, 0.50; 0.30, 0.67 | 0.35, 0.83; 0.40, 0.94 | 0.97, 1.45; 1.11, 1.53 | 1.36, 2.26; 1.46, 2.39 |
| A backup | No client thread on the log writer's core | 0.30, 0.48; 0.29, 0.47 | 0.39, 0.89; 0.44, 1.10 | 1.02, 1.74; 1.06, 1.65 | 1.47, 2.35; 1.46, 2.39 |
| A backup | Polling across digests, no placement, and zeros ahead of the log | 0.29, 0.44; 0.27, 0.45 | 0.38, 0.63; 0.43, 0.78 | 0.82, 1.38; 0.77, 1.21 | 1.18, 1.78; 1.13, 1.67 |

The entry point is worth 0.05 to 0.12 ms in memory, which is the size of the reported regression. The entry points of the original runs were not recorded, so this cannot be proven for them.
Through a backup, the releases do not differ. **Through the primary, 0.3.0 was still 0.02 to 0.05 ms slower in memory.**

## Digests

The primary appends a `Digest` every 100 ms. It overlaps a request, which ended the [serial load](polling.md#a-serial-load), so the next 16 requests ran without polling. That is a quarter of the transfers on disk.
The count of serial ops is now a score that outlasts three overlapping appends. With a prototype that outlasted four, the p99 of a transfer was lower in all four runs.
Its median was 0.06 ms higher in memory and 0.11 ms lower on disk, which two runs cannot tell from noise.

## The first segment

The writer takes the first segment of a new log at once, so that one is never [zero-filled](segment-preparation.md), and each write also converts an extent. It holds about 16,000 lone requests, so every run of 5 s ends within it.
The table's last row made every 32nd record write 128 KiB more, which saved about 0.2 ms on disk.

That was not adopted. It is another kind of write to the active segment, and would help only a log's first seconds.

## The final code

These runs were on a contended host, and did not alternate. Cells have the p50 in ms of three runs of 1 s in memory, or of six consecutive periods of 4 s on disk. They are too noisy to confirm or refute the remaining 0.02 to 0.05 ms.

| | `0230f188` | With polling across digests |
|---|---|---|
| Append in memory, through the primary | 0.34, 0.35, 0.34 | 0.39, 0.35, 0.31 |
| Transfer in memory, through the primary | 0.55, 0.47, 0.47 | 0.46, 0.46, 0.44 |
| Append on disk, through a backup | 1.30, 1.41, 1.38, 1.29, 1.40, 1.34 | 1.32, 1.25, 1.29, 1.31, 1.26, 1.13 |
| Transfer on disk, through a backup | 2.55, 2.19, 2.22, 2.45, 2.49, 1.98 | 1.47, 1.41, 1.42, 1.43, 1.37, 1.31 |

The last row's difference is probably the host's. The runs on disk were meant to show the gain after the first segment, but reached its end only in their last period.

## What stands in the way

- **Two ordered, synced writes** take about 0.5 ms of an append and 0.75 ms of a transfer, whose six replicas share the disk. [Both are required](one-serial-write.md), and `ultima_cluster` has one.
- **The hop through a backup.** A lone client could prefer the primary, but thousands of them would then [overload it](entry-points.md). That needs a report of the primary's load, and was not built.
