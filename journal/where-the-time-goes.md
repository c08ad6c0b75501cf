# Where the time of the main job goes

**A batch of `mission` takes 6.1 to 6.8 ms at the median, and the hardware's limit is 2.9 ms. Its p99 is 10.3 to 16.6 ms, so all three final runs miss the bound of 10 ms.**
An earlier build met it in two of three runs on a faster machine. Most of that tail is in log writes to the one shared disk. With [a disk for each replica](six-machines.md#mission-with-one-disk-for-each-replica), the write leaves the tail.
`million` has a p99 of 7.1 ms with its files in memory, and 32 ms on a contended host. On that disk it misses 10 ms by far, because [the host limits the write rate](disk-stalls.md).

## Release 0.3.0

These are the runs in [Benchmarks](../docs/benchmarks.md#the-main-job), which has the method and the alternating runs of `0230f188`. All were verified. Times are in ms, and [the manual](../docs/latency.md) defines the rows.

### `mission`

`6dc4c325` ran for 180 s on the disk. The compiler's output was in memory, so that the build did not write to that disk.

|  | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Limit | 2.88 | 2.93 | 2.87 |
| p50, p99 | 6.37, 10.3 | 6.78, 16.6 | 6.11, 10.4 |
| **Mean critical path: typical, fastest 90%, slowest 1%** |  |  |  |
| Waiting: submission | 0.09, 0.09, 0.23 | 0.09, 0.09, 0.49 | 0.08, 0.08, 0.20 |
| Sending: client to first replica | 1.24, 1.21, 1.99 | 1.20, 1.22, 2.52 | 1.15, 1.13, 1.75 |
| Sending: to the primary | 0.64, 0.61, 0.90 | 0.61, 0.62, 1.48 | 0.58, 0.61, 1.00 |
| Waiting: admission | 0.08, 0.08, 0.10 | 0.07, 0.08, 0.13 | 0.07, 0.07, 0.08 |
| Sending: to the quorum | 0.91, 0.96, 1.66 | 1.04, 1.09, 2.14 | 1.03, 1.00, 1.41 |
| Waiting: write queue | 0.11, 0.11, 0.90 | 0.15, 0.20, 1.81 | 0.10, 0.11, 1.26 |
| On disk: write | 1.65, 1.57, 3.17 | 1.96, 1.96, 5.95 | 1.56, 1.54, 3.65 |
| Sending: acknowledgement | 0.96, 0.96, 0.97 | 0.96, 0.97, 1.87 | 0.90, 0.90, 1.09 |
| Waiting: apply queue | 0.07, 0.07, 0.24 | 0.08, 0.10, 0.79 | 0.07, 0.07, 0.15 |
| Computing: apply | 0.24, 0.24, 0.28 | 0.22, 0.22, 0.34 | 0.20, 0.20, 0.25 |
| Sending: reply to client | 0.39, 0.39, 0.76 | 0.41, 0.43, 1.52 | 0.35, 0.35, 0.58 |
| **Median request: 3rd, 5th and last replica** |  |  |  |
| Logged | 3.45, 5.71, 5.87 | 3.45, 5.36, 5.59 | 3.34, 5.33, 5.46 |
| Synced | 4.87, 7.05, 7.29 | 5.25, 6.92, 7.22 | 4.75, 6.53, 6.75 |
| Committed | 6.05, 7.01, 7.12 | 6.37, 7.08, 7.21 | 5.81, 6.64, 6.74 |
| Applied | 7.12, 8.02, 8.25 | 7.36, 8.05, 8.24 | 6.76, 7.54, 7.69 |
| **The same for the slowest 1%** |  |  |  |
| Logged | 4.62, 6.49, 7.00 | 6.60, 8.06, 9.18 | 4.15, 5.09, 5.75 |
| Synced | 8.74, 9.83, 10.49 | 14.61, 16.57, 17.86 | 8.99, 9.56, 9.99 |
| Committed | 9.86, 10.50, 10.72 | 16.54, 17.15, 17.66 | 10.29, 10.45, 10.59 |
| Applied | 11.07, 11.88, 12.21 | 18.14, 19.03, 20.08 | 11.36, 11.61, 11.73 |
| **Machine** |  |  |  |
| Cores of the primary, of 4 | 0.47 | 0.46 | 0.44 |
| p99 of a write, from the fastest to the slowest replica | 3.43 to 4.37 | 6.16 to 7.14 | 3.74 to 4.14 |
| `disk_probe`: p50, p99 | 0.49, 1.33 | 0.46, 2.35 | 0.43, 1.40 |
| Steal, in cores | 0.01 | 0.34 | 0.05 |

- **The limit** is 2.20 ms for one round trip between zones, 0.20 for two transmissions, 0.31 to 0.37 for a write with its sync marker, and 0.16 for applying. The median is 2.1 to 2.3 times that.
  Sending takes 4.0 to 4.2 ms instead of 2.4, and the write 1.6 to 2.0 ms, because six replicas write each batch to one device.
- **The disk decides the tail.** The write or its queue was the largest loss for 59%, 68% and 79% of the slowest 1%. In the second run, the host also withheld 0.34 cores, and every segment of the slowest batches grew.
- **No replica is slower.** None was last in more than 26% of the batches. From the fifth to the last, applying a median batch takes 0.15 to 0.23 ms.
- **The median is 0.6 to 0.9 ms below that of `0230f188`** in each pair, and the ranges do not overlap. The p99 is lower in two pairs and higher in one, so no gain is shown there.
- **This machine was slower than that of the next section.** The same build of `0230f188` had a p50 of 6.9 to 7.4 ms here, and of 6.3 to 6.5 there. `cc1362ef` did not run here, so a small regression since then is not excluded.
  The primary used 0.44 to 0.47 cores here, and 0.33 to 0.36 there.

### `million`

`47a9e063` ran on another machine, for 60 s in memory and 40 s on the disk. The path is weighted by size, and the phases are by request. The limit is that of a request of the median size, so it is too low for the large batches.

|  | Memory 1 | Memory 2 | Memory 3 | Disk |
|---|---|---|---|---|
| Limit | 2.21 | 2.21 | 2.21 | 2.55 |
| p50, p99 | 4.36, 7.13 | 10.0, 32.0 | 4.33, 7.10 | 20.5, 807 |
| **Mean critical path: typical, fastest 90%, slowest 1%** |  |  |  |  |
| Waiting: submission | 0.08, 0.09, 0.71 | 0.50, 0.48, 2.87 | 0.08, 0.08, 0.83 | 0.45, 0.29, 0.09 |
| Sending: client to first replica | 0.62, 0.56, 1.12 | 1.50, 1.44, 4.77 | 0.63, 0.56, 1.03 | 1.54, 1.37, 423 |
| Sending: to the primary | 0.90, 0.87, 1.58 | 1.61, 1.61, 9.73 | 0.88, 0.86, 1.40 | 1.66, 4.04, 277 |
| Waiting: admission | 0.05, 0.05, 0.88 | 0.11, 0.11, 2.91 | 0.05, 0.05, 0.47 | 0.12, 1.28, 170 |
| Sending: to the quorum | 1.13, 1.18, 1.19 | 1.91, 1.88, 3.58 | 1.10, 1.16, 1.16 | 1.56, 1.40, 3.04 |
| Waiting: write queue | 0.06, 0.05, 0.09 | 0.37, 0.34, 0.90 | 0.05, 0.05, 0.08 | 3.97, 7.44, 60.7 |
| On disk: write | 0.10, 0.10, 0.16 | 0.18, 0.18, 0.53 | 0.10, 0.10, 0.16 | 8.56, 13.8, 48.8 |
| Sending: acknowledgement | 0.83, 0.84, 1.29 | 1.88, 1.87, 4.77 | 0.86, 0.85, 1.24 | 1.99, 1.72, 2.20 |
| Waiting: apply queue | 0.06, 0.06, 0.24 | 0.45, 0.47, 2.68 | 0.06, 0.06, 0.47 | 0.50, 0.63, 5.11 |
| Computing: apply | 0.21, 0.18, 0.52 | 0.41, 0.40, 1.43 | 0.21, 0.18, 0.41 | 0.48, 0.45, 0.68 |
| Sending: reply to client | 0.29, 0.28, 0.96 | 1.05, 1.07, 6.43 | 0.28, 0.27, 1.10 | 1.05, 0.85, 2.08 |
| **Median request: 3rd, 5th and last replica** |  |  |  |  |
| Logged | 2.85, 2.97, 3.05 | 4.58, 5.32, 6.06 | 2.84, 2.96, 3.03 | 3.41, 3.74, 4.12 |
| Synced | 2.92, 3.05, 3.13 | 4.90, 5.84, 6.73 | 2.91, 3.04, 3.12 | 13.4, 16.1, 18.4 |
| Committed | 3.87, 4.48, 4.75 | 6.99, 7.81, 8.45 | 3.85, 4.46, 4.72 | 15.5, 16.3, 16.9 |
| Applied | 4.11, 4.65, 4.96 | 7.82, 8.83, 9.78 | 4.09, 4.63, 4.93 | 16.6, 17.7, 18.7 |
| **The same for the slowest 1%** |  |  |  |  |
| Logged | 4.06, 4.53, 5.22 | 17.1, 19.9, 22.5 | 3.85, 4.46, 5.12 | 649, 649, 649 |
| Synced | 4.20, 4.86, 5.67 | 18.4, 21.9, 25.8 | 4.07, 4.76, 5.45 | 734, 756, 771 |
| Committed | 5.43, 6.01, 6.40 | 22.6, 24.5, 26.6 | 5.22, 5.95, 6.34 | 736, 736, 736 |
| Applied | 6.22, 6.74, 7.26 | 26.0, 29.0, 32.1 | 6.04, 6.58, 7.14 | 741, 742, 742 |
| **Machine** |  |  |  |  |
| Cores of the primary, of 4 | 1.73 | 1.63 | 1.73 | 1.54 |
| `disk_probe`: p50, p99 | 0.01, 0.05 | 0.02, 0.11 | 0.01, 0.05 | 2.53, 40.2 |
| Steal, in cores | 0.02 | 8.06 | 0.01 | 3.84 |

- **In memory, no segment dominates** the slowest 1% on an uncontended host: none is the largest loss for more than 20%. The slowest request of all three runs waited for admission at 7.81 s, so its cause is in the load.
- **On the disk, the writes stall on all six replicas,** with a p99 of 74 to 90 ms. The slowest requests wait before the primary's log, which is consistent with backpressure from those writes. The probe alone exceeds the bound four times over.

## The build `cc1362ef`

`mission` ran for 180 s on the disk, and `million` for 60 s in memory, each on another machine. All runs were verified. They alternated with `0230f188`, whose `mission` had a p50 of 6.29, 6.51 and 6.29 ms, and a p99 of 9.27, 15.0 and 9.07 ms.
Its `million` had a p50 of 4.72 to 4.79 ms, and a p99 of 11.4, 9.89 and 10.4 ms.
Times are in ms, and [the manual](../docs/latency.md) defines the rows. The path of `million` is weighted by size, and its phases are by request.

|  | `mission` 1 | `mission` 2 | `mission` 3 | `million` 1 | `million` 2 | `million` 3 |
|---|---|---|---|---|---|---|
| Limit | 2.86 | 2.98 | 2.91 | 2.21 | 2.21 | 2.21 |
| p50, p99 | 5.76, 8.21 | 6.17, 12.0 | 5.72, 9.70 | 4.35, 7.16 | 5.68, 18.7 | 4.38, 7.34 |
| **Mean critical path: typical, fastest 90%, slowest 1%** |  |  |  |  |  |  |
| Waiting: submission | 0.07, 0.07, 0.16 | 0.08, 0.07, 0.08 | 0.07, 0.07, 0.08 | 0.09, 0.09, 0.67 | 0.18, 0.20, 1.11 | 0.09, 0.09, 1.04 |
| Sending: client to first replica | 1.12, 1.12, 1.70 | 1.20, 1.20, 1.20 | 1.10, 1.09, 1.25 | 0.63, 0.56, 1.16 | 0.85, 0.84, 5.37 | 0.65, 0.57, 1.10 |
| Sending: to the primary | 0.60, 0.60, 1.09 | 0.62, 0.59, 0.81 | 0.62, 0.61, 0.61 | 0.90, 0.87, 1.69 | 0.99, 1.03, 3.03 | 0.89, 0.87, 1.62 |
| Waiting: admission | 0.07, 0.07, 0.07 | 0.07, 0.07, 0.07 | 0.07, 0.07, 0.07 | 0.05, 0.05, 0.79 | 0.07, 0.07, 0.69 | 0.05, 0.05, 0.94 |
| Sending: to the quorum | 1.00, 0.99, 1.32 | 1.04, 1.06, 1.12 | 1.01, 1.01, 1.38 | 1.14, 1.18, 1.18 | 1.30, 1.36, 2.53 | 1.14, 1.18, 1.30 |
| Waiting: write queue | 0.08, 0.08, 0.65 | 0.09, 0.10, 7.93 | 0.08, 0.08, 0.73 | 0.06, 0.06, 0.15 | 0.12, 0.14, 0.58 | 0.06, 0.06, 0.12 |
| On disk: write | 1.29, 1.23, 2.00 | 1.55, 1.47, 18.66 | 1.34, 1.28, 5.18 | 0.10, 0.09, 0.18 | 0.14, 0.12, 0.23 | 0.10, 0.09, 0.13 |
| Sending: acknowledgement | 1.00, 0.98, 0.99 | 0.92, 0.97, 1.36 | 0.92, 0.94, 1.24 | 0.81, 0.84, 1.09 | 1.08, 1.16, 2.61 | 0.81, 0.84, 1.11 |
| Waiting: apply queue | 0.06, 0.06, 0.27 | 0.06, 0.06, 0.17 | 0.05, 0.06, 0.13 | 0.06, 0.06, 0.17 | 0.18, 0.20, 1.53 | 0.07, 0.06, 0.37 |
| Computing: apply | 0.18, 0.18, 0.19 | 0.19, 0.19, 0.18 | 0.17, 0.17, 0.18 | 0.21, 0.18, 0.38 | 0.27, 0.26, 0.64 | 0.21, 0.18, 0.43 |
| Sending: reply to client | 0.30, 0.31, 0.35 | 0.34, 0.34, 0.36 | 0.30, 0.30, 0.37 | 0.28, 0.28, 1.34 | 0.45, 0.51, 3.42 | 0.29, 0.28, 1.29 |
| **Median request: 3rd, 5th and last replica** |  |  |  |  |  |  |
| Logged | 3.39, 5.68, 5.82 | 3.46, 3.90, 4.11 | 3.36, 5.36, 5.50 | 2.86, 2.98, 3.05 | 3.16, 3.37, 3.60 | 2.86, 2.98, 3.06 |
| Synced | 4.44, 6.78, 6.97 | 4.81, 5.50, 5.86 | 4.49, 6.42, 6.58 | 2.93, 3.06, 3.14 | 3.27, 3.54, 3.85 | 2.93, 3.06, 3.15 |
| Committed | 5.73, 6.75, 6.85 | 5.75, 6.42, 6.56 | 5.57, 6.43, 6.55 | 3.88, 4.49, 4.76 | 4.62, 5.22, 5.66 | 3.89, 4.49, 4.76 |
| Applied | 6.57, 7.55, 7.70 | 6.67, 7.33, 7.50 | 6.38, 7.22, 7.39 | 4.12, 4.66, 4.97 | 4.95, 5.62, 6.13 | 4.13, 4.66, 4.98 |
| **The same for the slowest 1%** |  |  |  |  |  |  |
| Logged | 4.40, 5.21, 5.70 | 3.54, 3.80, 4.00 | 3.50, 3.94, 4.07 | 4.27, 4.83, 5.38 | 9.73, 11.37, 13.05 | 3.97, 4.69, 5.43 |
| Synced | 6.54, 7.44, 7.75 | 13.43, 13.73, 13.73 | 9.14, 9.52, 9.69 | 4.39, 4.97, 5.63 | 10.40, 12.37, 14.25 | 4.17, 4.95, 5.70 |
| Committed | 7.79, 8.24, 8.51 | 14.36, 14.85, 15.04 | 10.16, 10.62, 10.70 | 5.45, 6.16, 6.60 | 13.24, 14.22, 15.42 | 5.42, 6.16, 6.56 |
| Applied | 8.83, 9.16, 9.25 | 15.34, 15.86, 16.02 | 10.98, 11.53, 11.65 | 6.17, 6.77, 7.30 | 14.87, 16.46, 18.42 | 6.16, 6.81, 7.32 |
| **Machine** |  |  |  |  |  |  |
| Cores of the primary, of 4 | 0.35 | 0.36 | 0.33 | 1.73 | 1.76 | Not kept |
| `disk_probe`: p50, p99 | 0.39, 1.00 | 0.42, 2.99 | 0.36, 1.68 | 0.01, 0.07 | 0.02, 0.11 | 0.01, 0.10 |
| Steal, in cores | 0.01 | 0.01 | 0.01 | 0.04 | 3.35 | 0.05 |

**The limit** of `mission` is 2.20 ms for one round trip between zones, 0.20 for two transmissions, 0.29 to 0.42 for a write with its sync marker, and 0.16 for applying. The median is 2.0 to 2.1 times that.
The limit of `million` is that of a request of the median size, so it is too low for the large batches.

### The slowest requests

- **In `mission`, the disk decides.** The write or its queue was the largest loss for 59%, 100% and 100% of the slowest 1%. In the second run, writes took up to 107 ms during the first 2.5 s, and the probe's p99.9 was 65 ms.
  In the third, the eight slowest episodes were all within the first 16 s. Whether the preceding creation of the accounts causes these early stalls was not examined.
- **In `million`, no segment dominates** on an uncontended host, but the three slowest episodes of the first run and the two slowest of the third waited 10 to 20 ms for admission. Op 178,000, or one close to it, did so at 50.03 s in all three runs, so that cause is in the load.
  In the second run the host withheld 3.35 cores, and every segment of a typical request grew.
- **Among the replicas,** none was last in more than 38% of the batches of `mission`. From the fifth to the last, applying a median batch takes 0.15 to 0.17 ms.

### What changed, and what remains

- The median of `mission` is 0.3 to 0.6 ms below that of `0230f188` in each pair, and the ranges do not overlap. **The p99 shows no gain:** its median is 9.70 ms against 9.27.
- A typical write takes 1.3 to 1.55 ms, against 1.5 to 1.9 before [prewrites](prewrites.md) on another machine. Sending still takes 4.0 to 4.1 ms against a limit of 2.4.
- **Lone requests were slower than with `0230f188`,** mostly because of [their random entry points](lone-requests.md). They were so in memory too, by 0.03 to 0.12 ms, so the disk is not the only cause. No bisection was run.
  The old build also took 1.04 and 1.44 ms on that disk, so much of the difference from the 0.71 and 0.98 ms of `010daad7` is the machine's or predates this release.

## An earlier build of release 0.3.0

### Runs

`0230f188` and `3a6aa397` alternated three times, the old build first, with 40 million accounts and the default settings. Each scenario had a new, dedicated 32-vCPU machine, and ran for its full 180 or 120 s.
The old build had [the harness's new thread classes](harness-noise.md) and [the generator's usual share](disk-stalls.md#beside-busy-processes) too. Only the new one ran with `--stages`, which costs about 1% of the processor time.

The disk [throttles after about 6.5 GiB](disk-stalls.md), so a run's writes can affect the next. Every run followed a `sync` and a pause of 3 s, and nothing was written beforehand, so only the old build's first run had an unused disk.
**`million` ran with `--directory /dev/shm`, where a sync costs nothing, and was not repeated on the disk.**

All twelve runs were verified, served the whole offered rate and had no view change. Bold values miss the scenario's bound. Steal is in cores.

| Scenario | Version | p50 (ms) | p99 (ms) | p99.9 (ms) | Steal |
|---|---|---|---|---|---|
| `mission`, on the disk | 0.3.0 | 5.94; 6.60; 6.26 | 8.48; 8.97; **11.4** | 10.5; 10.2; 16.4 | 0.01; 0.02; 0.01 |
| `mission`, on the disk | `0230f188` | 6.39; 6.70; 7.08 | **11.1; 10.5; 14.3** | 14.6; 12.6; 20.2 | 0.01; 0.02; 0.03 |
| `million`, in memory | 0.3.0 | 4.36; 4.35; 4.38 | 7.20; 7.17; 7.50 | 11.0; 11.2; 10.5 | 0.02; 0.02; 0.03 |
| `million`, in memory | `0230f188` | 4.74; 4.75; 4.70 | **11.6; 10.1**; 9.79 | 19.4; 14.5; 14.3 | 0.01; 0.02; 0.02 |

The new build had a lower p50, p99 and p99.9 in every pair. The ranges overlap in `mission`, and not in `million`.
The six replicas together used 1.66 to 1.85 cores against 1.52 to 1.76 in `mission`, and 9.3 to 9.4 against 8.8 to 9.7 in `million`.

**Earlier runs of `b08d8321`** were shortened, and had a slower disk and no packed accounts. `mission` for 75 s had a p50 of 5.8 to 6.1 ms and a p99 of 17.2, 16.4 and 17.8 ms, against 13.6, 42.9 and 21.6 with `0230f188`.
`million` for 40 s on the disk had a p50 of 7.0 to 10.2 ms and a p99 of 190, 571 and 135 ms, against 2,017, 1,037 and 169. The slowest 1% of both mostly waited for log writes on all six replicas at once. `3a6aa397` has their table in this file.
Deadlines, fair queues, coded fragments and staged apply came later. Since then, a typical batch's admission went from 0.07 ms to 0.07 to 0.08, its sending from at most 4.1 to at most 4.2, and its apply from 0.15 to between 0.18 and 0.21.
Those are different machines, so a cost of that size is neither shown nor excluded.

### The table

Times are in ms. [The manual](../docs/latency.md) defines the rows. The path of `million` is weighted by size, and its phases are by request. The slowest 1% of `mission` are 34 batches.

|  | `mission` 1 | `mission` 2 | `mission` 3 | `million` 1 | `million` 2 | `million` 3 |
|---|---|---|---|---|---|---|
| Limit | 2.91 | 2.90 | 2.91 | 2.21 | 2.21 | 2.21 |
| **Mean critical path: typical, fastest 90%, slowest 1%** |  |  |  |  |  |  |
| Waiting: submission | 0.07, 0.07, 0.12 | 0.08, 0.08, 0.15 | 0.07, 0.07, 0.09 | 0.08, 0.09, 0.54 | 0.08, 0.09, 0.58 | 0.09, 0.09, 0.62 |
| Sending: client to first replica | 1.10, 1.10, 1.41 | 1.24, 1.24, 1.61 | 1.16, 1.15, 1.36 | 0.63, 0.56, 1.06 | 0.63, 0.57, 1.02 | 0.64, 0.57, 1.04 |
| Sending: to the primary | 0.61, 0.59, 0.88 | 0.61, 0.57, 0.88 | 0.64, 0.60, 0.61 | 0.89, 0.87, 1.69 | 0.88, 0.86, 1.78 | 0.88, 0.86, 1.41 |
| Waiting: admission | 0.07, 0.07, 0.07 | 0.08, 0.08, 0.07 | 0.07, 0.07, 0.08 | 0.05, 0.04, 0.90 | 0.05, 0.04, 0.58 | 0.05, 0.05, 0.89 |
| Sending: to the quorum | 0.93, 1.00, 1.50 | 0.91, 1.02, 1.32 | 0.98, 1.02, 1.20 | 1.13, 1.18, 1.33 | 1.12, 1.17, 1.12 | 1.13, 1.17, 1.18 |
| Waiting: write queue | 0.08, 0.08, 0.34 | 0.10, 0.10, 0.99 | 0.10, 0.10, 0.87 | 0.05, 0.06, 0.10 | 0.05, 0.05, 0.13 | 0.06, 0.06, 0.11 |
| On disk: write | 1.49, 1.40, 2.95 | 1.88, 1.75, 2.42 | 1.69, 1.60, 7.28 | 0.09, 0.09, 0.14 | 0.10, 0.09, 0.13 | 0.10, 0.09, 0.17 |
| Sending: acknowledgement | 1.05, 1.01, 1.16 | 1.07, 1.02, 1.15 | 0.98, 1.02, 1.12 | 0.84, 0.84, 1.25 | 0.84, 0.84, 1.22 | 0.85, 0.85, 1.42 |
| Waiting: apply queue | 0.06, 0.06, 0.27 | 0.07, 0.07, 0.25 | 0.06, 0.06, 0.13 | 0.06, 0.06, 0.34 | 0.06, 0.06, 0.36 | 0.06, 0.06, 0.80 |
| Computing: apply | 0.18, 0.18, 0.19 | 0.21, 0.20, 0.23 | 0.19, 0.19, 0.21 | 0.22, 0.19, 0.46 | 0.21, 0.19, 0.47 | 0.22, 0.19, 0.48 |
| Sending: reply to client | 0.31, 0.31, 0.41 | 0.37, 0.36, 0.44 | 0.33, 0.33, 0.42 | 0.28, 0.27, 1.13 | 0.28, 0.27, 1.18 | 0.28, 0.28, 0.94 |
| **Median request: 3rd, 5th and last replica** |  |  |  |  |  |  |
| Logged | 3.33, 5.59, 5.73 | 3.49, 4.14, 4.52 | 3.37, 3.89, 4.14 | 2.84, 2.96, 3.03 | 2.84, 2.96, 3.03 | 2.85, 2.97, 3.05 |
| Synced | 4.60, 6.69, 6.87 | 5.15, 6.09, 6.46 | 4.89, 5.76, 6.13 | 2.91, 3.04, 3.12 | 2.91, 3.04, 3.12 | 2.92, 3.05, 3.13 |
| Committed | 5.90, 6.75, 6.86 | 6.19, 6.88, 7.04 | 5.93, 6.58, 6.72 | 3.86, 4.46, 4.73 | 3.85, 4.46, 4.73 | 3.87, 4.47, 4.75 |
| Applied | 6.77, 7.56, 7.73 | 7.20, 7.85, 8.04 | 6.83, 7.46, 7.64 | 4.10, 4.63, 4.95 | 4.10, 4.63, 4.94 | 4.12, 4.65, 4.96 |
| **The same for the slowest 1%** |  |  |  |  |  |  |
| Logged | 3.78, 5.00, 5.52 | 4.22, 4.77, 4.90 | 3.39, 3.78, 3.85 | 3.99, 4.62, 5.35 | 3.74, 4.43, 5.28 | 3.89, 4.44, 5.43 |
| Synced | 7.03, 7.75, 7.94 | 7.25, 8.07, 8.46 | 10.9, 11.0, 11.1 | 4.19, 4.94, 5.74 | 3.94, 4.77, 5.74 | 4.06, 4.79, 5.83 |
| Committed | 7.98, 8.60, 8.73 | 8.53, 8.96, 8.98 | 11.7, 12.2, 12.3 | 5.44, 6.14, 6.64 | 5.25, 5.98, 6.45 | 5.32, 6.10, 6.58 |
| Applied | 9.28, 9.70, 9.91 | 9.73, 10.1, 10.3 | 12.6, 13.0, 13.3 | 6.22, 6.83, 7.41 | 6.05, 6.67, 7.31 | 6.12, 6.81, 7.59 |
| **Replicas** |  |  |  |  |  |  |
| Cores of the primary, of 4 | 0.33 | 0.37 | 0.34 | 1.78 | 1.77 | 1.77 |
| Cores of the busiest event loop | 0.19 | 0.21 | 0.19 | 0.89 | 0.89 | 0.89 |
| p99 of a write, from the fastest to the slowest replica | 2.37 to 3.18 | 2.79 to 3.64 | 6.03 to 6.47 | 0.14 to 0.43 | 0.15 to 0.42 | 0.15 to 0.43 |
| `disk_probe`: p50, p99 | 0.39, 1.19 | 0.45, 1.33 | 0.41, 3.17 | 0.01, 0.07 | 0.01, 0.09 | 0.01, 0.09 |

**The limit** of `mission` is 2.20 ms for one round trip between zones with its mean jitter, 0.20 for two transmissions of 370 kB, 0.34 to 0.35 for the fastest of 50 writes with
their sync marker, and 0.16 for 8,000 transfers at 20 ns. The median is 2.0 to 2.3 times that. The limit of `million` is counted in the same way for its median request of 426 bytes, so it is too low for the large batches that hold most transfers.

### Why the last ones were last

- **In `mission`, the disk decides.** The write or its queue was the largest loss for 65%, 64% and 94% of the slowest 1%. In the run that missed the bound, the probe's p99 was 3.2 ms instead of 1.2 to 1.3.
  All six replicas were then slow together, so a quorum could not hide it.
- **In `million` without a disk, no segment dominates.** Sending was the largest loss for 57% to 73% of the slowest 1%. But 13 of the 18 slowest episodes, six from each run, lost most in admission, with latencies of up to 29 ms.
  All three runs had one at 5 s and one at 49 s, so the cause is in the load. A later trace, whose times include the warm-up of 5 s, found requests waiting for stored ids in its episodes at 10.3, 48.8 and 53.3 s.
  Only the load's seeded duplicates need those: one request in 1,000 is repeated within 30 s, by when its ids can have left memory. No episode met a limit of the pipeline, a window or a checkpoint.
- **Among the replicas, none was last in more than 36% of the requests.** From the fifth to the last, applying a median request takes 0.2 to 0.3 ms, and no reply waits for either.

### What stands in the way

1. **The shared disk.** Its host [limits the write rate](disk-stalls.md) to about what `million` needs, and its stalls decide whether `mission` meets its bound.
2. **The median of `mission` leaves only 0.4 to 1.1 ms below 7.** Sending takes 4.0 to 4.2 ms against 2.4, including the emulator, and the write takes 1.5 to 1.9 against 0.35.
3. **The busiest event loop** uses 0.89 cores in `million`. [Other runs](commit-path-cost.md#the-event-loop) do not support that as the cause of the tail.

## Release `0230f188`

**A batch of `mission` takes 6.3 to 6.6 ms at the median, and the hardware's limit is 3.0 ms.** Its p99 is 11.5 to 15.5 ms, and that tail is mostly the shared disk.

### Method

`mission` ran three times at full size: 40 million accounts, and 3,333 batches of 8,000 transfers in 180 s. Every run was verified. The code was `80677673` with
a temporary patch, which `0230f188` has as `journal/stage-trace.patch`. [`bench --stages`](stage-timestamps.md) has replaced it.

**No separate machines were available.** The six replicas, the clients and the network emulator shared the largest machine that was: one otherwise idle virtual
machine with 32 AMD EPYC cores and one disk. Each replica had four cores. So a "machine" below is a replica process. Half are the first three, and 90% of six
rounds up to all six, so the table also has the fifth, and counts the tail from there. The percentiles of the batches give the other tail.

### The table

Times are in ms from the batch's intended send time. A cell has one value for each run.

| | Run 1 | Run 2 | Run 3 | Limit |
|---|---|---|---|---|
| **The reply** | | | | |
| Median | 6.29 | 6.55 | 6.50 | 3.0 |
| p99 | 15.5 | 14.9 | 11.5 | 3.0 |
| Median of the slowest 1% | 30.0 | 17.3 | 12.9 | |
| **Phases of a median batch: 3rd, 5th and last replica** | | | | |
| The entry is in the log's memory | 3.58, 3.75, 3.84 | 3.64, 3.83, 3.93 | 3.68, 3.87, 3.96 | |
| It is synced | 5.12, 5.33, 5.45 | 5.28, 5.53, 5.67 | 5.25, 5.49, 5.61 | |
| Its commit is known | 5.68, 6.47, 6.59 | 5.92, 6.67, 6.80 | 5.85, 6.62, 6.75 | |
| It is applied | 6.60, 7.39, 7.59 | 6.87, 7.61, 7.81 | 6.84, 7.59, 7.78 | |
| **The same for the slowest 1%** | | | | |
| The entry is in the log's memory | 3.7, 3.9, 4.0 | 6.9, 8.2, 9.0 | 4.1, 4.2, 4.3 | |
| It is synced | 27.6, 27.6, 27.6 | 13.2, 15.2, 16.5 | 11.2, 11.5, 11.8 | |
| Its commit is known | 29.1, 29.2, 29.2 | 15.7, 16.0, 17.3 | 11.8, 12.7, 12.8 | |
| It is applied | 30.1, 30.2, 30.6 | 17.0, 19.0, 19.9 | 12.9, 13.5, 14.3 | |
| **Mean critical path of the fastest 90% (and of the slowest 1%)** | | | | |
| Sending: from the client to the primary | 1.96 (2.4) | 2.02 (4.4) | 2.03 (2.9) | 2.4 for the three |
| Sending: to the replica that completes the quorum | 1.73 (1.4) | 1.76 (3.7) | 1.77 (1.8) | |
| Sending: its acknowledgement | 0.45 (0.7) | 0.46 (1.0) | 0.45 (0.7) | |
| Waiting for the previous write | 0.11 (25.0) | 0.14 (1.2) | 0.11 (2.2) | 0 |
| On disk | 1.51 (27.0) | 1.66 (6.0) | 1.55 (6.9) | 0.43 |
| Waiting for the apply thread | 0.05 (0.4) | 0.06 (0.6) | 0.06 (0.6) | 0 |
| Computing the results, and returning them | 0.44 (0.7) | 0.47 (1.7) | 0.47 (0.6) | 0.16 |
| **A replica's threads, in % of one core** | | | | |
| Protocol and network | 15.6 | 16.3 | 16.0 | |
| Preparing and applying | 4.9 | 5.0 | 5.1 | |
| Log writer and checkpoints | 2.8 | 2.8 | 2.7 | |
| Runnable, but without a core | 2.2 | 2.3 | 2.3 | |
| Time that the host withheld, in cores of the machine | 0.01 | 0.14 | 0.01 | |

The threads' figures are from `schedstat`. A replica used 0.27 of its four cores, and otherwise waited for the next batch, a link or the disk.

**The limit** has these parts. The rates are those of one core of such a machine.

- Two crossings between zones take 2.2 ms, with their mean jitter. That is so for a client in any zone.
- Two transmissions of 376 kB take 0.2 ms, at 6.2 GB/s on loopback and 18 GB/s for each encryption and decryption.
- One synced write of 376 kB and the ordered write of one sector after it take 0.43 ms. Both were timed on the idle disk before each run.
- 8,000 transfers take 0.16 ms, at 20 ns for two prefetched updates.

### Why the last ones were last

- **Among the replicas, distance and order decide.** The last to have an entry was in another zone than the primary in all but 1% of the batches, and was replica 5 in half of them. The last
  to apply it was in the primary's zone in 82% to 86%, because acknowledgements cross back to it. No replica is slower: the backups' median writes differ by at most 0.16 ms, and the median
  applies by 0.04 ms. From the fifth replica to the last is only 0.1 to 0.2 ms, and no reply waits for either.
- **Among the batches, the disk decides.** In runs 1 and 3, writes and the wait for them are 98% and 80% of what the slowest 1% lose. All six replicas are then slow together, since they share
  the device, so a quorum cannot hide it. In run 2 the disk is 44%, and every other phase was slower too. That run had the most steal.
- No run had a fault or a view change.

### Beyond the main job

These are single runs, and all were verified. The paths count only batches of at least 100 kB.

| Load | Transfers/s | p50 | p99 | Busy cores | Mean path of the fastest 90% |
|---|---|---|---|---|---|
| `mission` without pinned cores | 147,956 | 6.84 | 10.6 | 2.4 | Sending 4.5, disk and its queue 1.7, apply 0.6 |
| `million` | 1,000,905 | 10.6 | 100 | 9.8 | Sending 4.4, **disk and its queue 11.4**, apply 1.1 |
| `peak`, for 30 s | 1,562,783 of 2,000,000 | 5,534 | 26,804 | 10.1 | **6,654 until the primary admits the batch**, disk and its queue 170 |

`peak` is limited by the disk, whose median write took 38 ms, while 22 cores were idle. That run also had a view change, and 746 ms without a reply. Its cause was not examined.

### What stands in the way

No speed work followed these measurements. The median is 2.1 to 2.2 times the limit, and the excess of 3.4 ms has three parts.

1. **Sending takes 1.8 ms more than its limit.** That includes the emulator's relay, the threads' wake-ups and the copies. This trace does not separate them, and [an earlier one](mission-tail.md) found no dominant stage.
2. **The write and its queue take 1.2 ms more.** Six replicas write the same batch to one device at once, and each write takes 1.5 ms instead of 0.43. With one disk for each replica, this part and most of the tail may vanish. That needs a run on separate machines.
3. **Applying and replying take 0.4 ms more.**
