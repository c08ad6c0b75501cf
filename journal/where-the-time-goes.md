# Where the time of the main job goes

**A batch of `mission` takes 6.3 to 6.6 ms at the median, and the hardware's limit is 3.0 ms.** Its p99 is 11.5 to 15.5 ms, and that tail is mostly the shared disk.

## Method

`mission` ran three times at full size: 40 million accounts, and 3,333 batches of 8,000 transfers in 180 s. Every run was verified. The code was `80677673` with
a temporary patch, which `0230f188` has as `journal/stage-trace.patch`. [`bench --stages`](stage-timestamps.md) has replaced it.

**No separate machines were available.** The six replicas, the clients and the network emulator shared the largest machine that was: one otherwise idle virtual
machine with 32 AMD EPYC cores and one disk. Each replica had four cores. So a "machine" below is a replica process. Half are the first three, and 90% of six
rounds up to all six, so the table also has the fifth, and counts the tail from there. The percentiles of the batches give the other tail.

## The table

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

## Why the last ones were last

- **Among the replicas, distance and order decide.** The last to have an entry was in another zone than the primary in all but 1% of the batches, and was replica 5 in half of them. The last
  to apply it was in the primary's zone in 82% to 86%, because acknowledgements cross back to it. No replica is slower: the backups' median writes differ by at most 0.16 ms, and the median
  applies by 0.04 ms. From the fifth replica to the last is only 0.1 to 0.2 ms, and no reply waits for either.
- **Among the batches, the disk decides.** In runs 1 and 3, writes and the wait for them are 98% and 80% of what the slowest 1% lose. All six replicas are then slow together, since they share
  the device, so a quorum cannot hide it. In run 2 the disk is 44%, and every other phase was slower too. That run had the most steal.
- No run had a fault or a view change.

## Beyond the main job

These are single runs, and all were verified. The paths count only batches of at least 100 kB.

| Load | Transfers/s | p50 | p99 | Busy cores | Mean path of the fastest 90% |
|---|---|---|---|---|---|
| `mission` without pinned cores | 147,956 | 6.84 | 10.6 | 2.4 | Sending 4.5, disk and its queue 1.7, apply 0.6 |
| `million` | 1,000,905 | 10.6 | 100 | 9.8 | Sending 4.4, **disk and its queue 11.4**, apply 1.1 |
| `peak`, for 30 s | 1,562,783 of 2,000,000 | 5,534 | 26,804 | 10.1 | **6,654 until the primary admits the batch**, disk and its queue 170 |

`peak` is limited by the disk, whose median write took 38 ms, while 22 cores were idle. That run also had a view change, and 746 ms without a reply. Its cause was not examined.

## What stands in the way

No speed work followed these measurements. The median is 2.1 to 2.2 times the limit, and the excess of 3.4 ms has three parts.

1. **Sending takes 1.8 ms more than its limit.** That includes the emulator's relay, the threads' wake-ups and the copies. This trace does not separate them, and [an earlier one](mission-tail.md) found no dominant stage.
2. **The write and its queue take 1.2 ms more.** Six replicas write the same batch to one device at once, and each write takes 1.5 ms instead of 0.43. With one disk for each replica, this part and most of the tail may vanish. That needs a run on separate machines.
3. **Applying and replying take 0.4 ms more.**
