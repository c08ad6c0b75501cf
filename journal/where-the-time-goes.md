# Where the time of the main job goes

**A batch of `mission` takes 5.8 to 6.1 ms at the median, and the hardware's limit is 2.9 ms. The goals for the p99, 7 ms in `mission` and 10 ms in `million`, are missed:**
they had 16 to 18 ms and 135 to 571 ms. Most of that tail is in log writes that stall on the one shared disk.
[Its host limits the write rate](disk-stalls.md), which excludes 10 ms for `million`. With packed accounts, `mission` later had a p99 of 9.8 and 9.9 ms while the disk was calm.
With [a disk for each replica](six-machines.md#mission-with-one-disk-for-each-replica), the write leaves the tail.

## Release 0.3.0

### Runs

`0230f188` and `b08d8321` alternated three times on a dedicated 32-vCPU machine with one disk, to which 30 GiB had been written and deleted. Both had 40 million accounts and the default settings.
The runs were shortened from 180 and 120 s, so `mission` saved only one or two checkpoints in the new build, and two or three in the old one.
The old build had [the harness's new thread classes](harness-noise.md) too. Only the new one ran with `--stages`, which costs about 1% of the processor time.

All twelve runs were verified and served at least 99.9% of the offered rate. **All twelve missed the scenario's bound.** Steal is in cores.

| Scenario | Version | p50 (ms) | p99 (ms) | p99.9 (ms) | View changes | Steal |
|---|---|---|---|---|---|---|
| `mission`, 75 s | 0.3.0 | 5.95; 6.13; 5.83 | **17.2; 16.4; 17.8** | 26; 24; 31 | 0; 0; 0 | 0.01; 0.01; 0.00 |
| `mission`, 75 s | `0230f188` | 6.67; 6.19; 6.09 | **13.6; 42.9; 21.6** | 22; 65; 92 | 0; 0; 0 | 0.15; 0.01; 0.00 |
| `million`, 40 s | 0.3.0 | 10.2; 6.96; 7.01 | **190; 571; 135** | **364; 778; 217** | 0; 0; 0 | 0.95; 0.01; 0.04 |
| `million`, 40 s | `0230f188` | 15.9; 22.0; 8.22 | **2,017; 1,037; 169** | **2,247; 1,474; 391** | **1**; 0; 0 | 1.49; 0.80; 0.02 |

The median of `mission` was lower in each pair, by 0.06 to 0.7 ms, but the ranges overlap. Its p99 is inside the old range, so no gain is shown there.
`million` was better in each pair, but the old build had more steal in the first two. The third pair is the only calm one, and is a single sample.

### The table

Times are in ms. [The manual](../docs/latency.md) defines the rows. The path of `million` is weighted by size, and its phases are by request. The slowest 1% of `mission` are 14 batches.

|  | `mission` 1 | `mission` 2 | `mission` 3 | `million` 1 | `million` 2 | `million` 3 |
|---|---|---|---|---|---|---|
| Limit | 2.87 | 2.90 | 2.87 | 2.42 | 2.40 | 2.51 |
| **Mean critical path: typical, fastest 90%, slowest 1%** |  |  |  |  |  |  |
| Waiting: submission | 0.07, 0.07, 0.07 | 0.07, 0.07, 0.07 | 0.07, 0.07, 0.06 | 0.19, 0.14, 0.12 | 0.13, 0.11, 0.06 | 0.13, 0.12, 0.10 |
| Sending: client to first replica | 1.08, 1.06, 1.12 | 1.11, 1.10, 1.08 | 1.10, 1.08, 1.35 | 0.98, 0.80, 66.7 | 0.97, 0.72, 163.9 | 1.06, 0.80, 15.5 |
| Sending: to the primary | 0.61, 0.61, 0.77 | 0.60, 0.59, 0.77 | 0.60, 0.60, 0.63 | 1.06, 0.99, 1.18 | 0.98, 0.93, 2.07 | 0.92, 0.92, 1.55 |
| Waiting: admission | 0.07, 0.07, 0.07 | 0.07, 0.07, 0.06 | 0.07, 0.07, 0.06 | 0.06, 0.05, 0.40 | 0.05, 0.04, 0.08 | 0.05, 0.06, 0.09 |
| Sending: to the quorum | 0.98, 1.03, 1.01 | 0.99, 1.02, 0.85 | 0.94, 0.99, 1.20 | 1.14, 1.12, 1.47 | 1.06, 1.05, 0.99 | 1.06, 1.07, 1.18 |
| Waiting: write queue | 0.08, 0.09, 0.07 | 0.09, 0.09, 1.91 | 0.08, 0.09, 3.53 | 1.67, 2.80, 96.2 | 0.84, 2.39, 394.7 | 0.77, 2.62, 71.1 |
| On disk: write | 1.51, 1.45, 16.4 | 1.60, 1.52, 13.9 | 1.45, 1.37, 15.5 | 2.86, 5.12, 104.8 | 1.37, 4.96, 101.9 | 1.41, 5.65, 83.1 |
| Sending: acknowledgement | 1.02, 1.00, 1.42 | 1.07, 1.04, 1.13 | 1.03, 1.02, 1.13 | 1.30, 1.25, 1.25 | 0.92, 1.05, 5.50 | 0.99, 1.08, 1.53 |
| Waiting: apply queue | 0.06, 0.06, 0.10 | 0.06, 0.06, 0.07 | 0.05, 0.05, 0.07 | 0.18, 0.25, 4.26 | 0.07, 0.19, 15.3 | 0.07, 0.16, 3.05 |
| Computing: apply | 0.15, 0.15, 0.19 | 0.15, 0.15, 0.16 | 0.15, 0.15, 0.17 | 0.29, 0.29, 0.70 | 0.21, 0.22, 1.16 | 0.21, 0.23, 0.63 |
| Sending: reply to client | 0.32, 0.32, 0.34 | 0.32, 0.32, 0.29 | 0.30, 0.30, 0.31 | 0.52, 0.44, 1.67 | 0.42, 0.36, 2.29 | 0.42, 0.39, 1.42 |
| **Median request: 3rd, 5th and last replica** |  |  |  |  |  |  |
| Logged | 3.31, 5.44, 5.58 | 3.34, 5.36, 5.52 | 3.29, 5.51, 5.63 | 2.97, 3.10, 3.20 | 2.84, 2.95, 3.02 | 2.87, 2.98, 3.06 |
| Synced | 4.64, 6.59, 6.78 | 4.77, 6.53, 6.73 | 4.53, 6.58, 6.76 | 6.38, 7.43, 8.30 | 4.45, 4.92, 5.25 | 4.54, 5.03, 5.35 |
| Committed | 5.84, 6.67, 6.80 | 5.91, 6.67, 6.79 | 5.82, 6.67, 6.78 | 7.90, 8.43, 8.79 | 5.65, 6.21, 6.62 | 5.78, 6.35, 6.75 |
| Applied | 6.72, 7.50, 7.67 | 6.81, 7.50, 7.68 | 6.65, 7.48, 7.66 | 8.45, 9.04, 9.51 | 5.90, 6.49, 6.91 | 6.02, 6.63, 7.04 |
| **The same for the slowest 1%** |  |  |  |  |  |  |
| Logged | 3.45, 3.78, 3.93 | 3.52, 3.67, 3.79 | 3.34, 3.61, 3.66 | 3.04, 3.17, 3.26 | 5.11, 5.32, 5.34 | 2.94, 3.08, 3.15 |
| Synced | 17.8, 17.9, 17.9 | 18.3, 18.6, 19.0 | 21.2, 21.3, 22.0 | 261.6, 313.4, 340.9 | 639.8, 650.5, 667.9 | 153.1, 192.7, 224.7 |
| Committed | 19.2, 19.3, 19.4 | 19.6, 19.8, 19.8 | 22.5, 22.6, 22.7 | 262.8, 263.6, 263.9 | 642.5, 643.3, 644.2 | 154.7, 155.4, 155.5 |
| Applied | 20.1, 20.5, 20.7 | 20.4, 20.7, 20.7 | 23.3, 23.6, 23.6 | 271.6, 272.8, 277.2 | 651.9, 660.6, 670.8 | 161.5, 162.6, 164.0 |
| **Replicas** |  |  |  |  |  |  |
| Cores of the primary, of 4 | 0.32 | 0.33 | 0.31 | 1.65 | 1.58 | 1.64 |
| Cores of the busiest event loop | 0.19 | 0.20 | 0.19 | 0.78 | 0.79 | 0.81 |
| p99 of a write, from the fastest to the slowest replica | 11.8 to 13.0 | 9.3 to 10.0 | 9.4 to 11.3 | 52 to 58 | 153 to 156 | 57 to 77 |

**The limit** of `mission` is 2.20 ms for one round trip between zones with its mean jitter, 0.20 for two transmissions of 370 kB, 0.31 to 0.34 for the fastest of 50 writes with
their sync marker, and 0.16 for 8,000 transfers at 20 ns. The median is 2.0 to 2.1 times that. The limit of `million` is counted in the same way for its median request of 426 bytes, so it is too low for the large batches that hold most transfers.

### Why the last ones were last

- **Among the requests, the disk decides.** The write and its queue were the largest loss for all of the slowest 1% of `mission`, and for 64%, 71% and 88% in `million`. Nearly all others lost most
  before their first replica had them, probably from flow control behind the same stalls. All six replicas are slow together, so a quorum cannot hide it.
- **Among the replicas, none is slower.** Each backup applied last in 12% to 25% of the requests. In `mission`, the fifth and sixth log a batch 2 ms after the third, which fits the zone that [defers its write](request-route.md#deferred-write). No reply waits for them.

### What stands in the way

1. **Stalls of log writes.** With a typical write and queue, the slowest 1% of `mission` would average 6.2 to 6.7 ms. This disk was worse than earlier ones for both builds: other machines gave a p99 of [7.8 to 8.0 ms](request-route.md#results)
   in `mission`, and [16 and 51 ms](steady-checkpoints.md) in `million`, with builds that had some of the changes. **These runs do not show whether the device or the product's pattern of writes causes the stalls,** because no probe ran beside them.
   The five slowest episodes of each run of `mission` all began in the first 12 s, and 9 of those 15 in the first 2 s, so the writes that create the accounts are a suspect. [Later probes](disk-stalls.md) confirmed that, and ruled out the size of the log's ring of files.
2. **The median of `mission` leaves only 1 ms below 7.** Sending takes 4.0 to 4.1 ms against 2.4, including the emulator, and the write takes 1.5 to 1.6 against 0.3.
3. **The primary's event loop** uses 0.8 cores in `million`. It is [the next cause of the tail](core-placement.md#what-remains-without-a-disk): in memory, that load had a p99 of 10.1 ms, and `mission` 7.1, before the harness's change. [Later runs](commit-path-cost.md#the-event-loop) do not support that cause.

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
