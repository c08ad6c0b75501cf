# When the commit path polls

## Problem

On three replicas and loopback, a lone append took 1.27 ms, against 0.57 ms in `ultima_cluster`, whose threads always poll.
In `mission`, threads [waited for a core](mission-tail.md) for over half as long as they ran.

## Where a lone request's time goes

One client sent single transfers to three replicas, each after the previous reply. Variants of a temporary build alternated every 100 ms, on 12 cores
of a virtual machine whose other cores were busy. Each cell has over 1,100 requests.

| Variant | On disk: p50, p99 (ms) | In memory: p50, p99 (ms) |
|---|---|---|
| Unchanged | 1.25, 1.97 | 0.65, 1.04 |
| The event loop polls during a commit | 1.18, 1.77 | 0.45, 0.82 |
| The client and apply threads do too | 1.06, 1.64 | 0.28, 0.85 |
| Those and the log's writer poll for 1.2 ms before each sleep | 0.77, 1.48 | 0.19, 0.42 |
| No polling, and no write of the inode | 1.09, 1.73 | |
| All four poll, and no write of the inode | 0.54, 0.98 | |

Wake-ups take about 0.47 ms, the disk 0.6 ms, and everything else 0.19 ms.

## A serial load

The four threads poll, but only under a *serial load*: 16 consecutive ops, each appended alone, after the commit of the previous one, and within 2.5 ms of it. The replica
must have eight cores. Such a client gains the most, and a load that needs the cores is never serial. A thread yields between attempts. If it loses its core for 2.5 ms,
all four stop polling for 100 times that delay. The first five rows had a limit of 1 ms, which the preparation of a full batch exceeds.

| Alternating every 100 ms | Without polling: p50, p99 (ms) | With it |
|---|---|---|
| **On disk, on an idle 32-vCPU machine** | **1.12, 1.55** | **0.70, 1.11** |
| On disk, first run | 1.36, 4.2 | 1.10, 4.1 |
| On disk, second run | 1.09, 3.2 | 0.72, 3.1 |
| In memory | 0.67, 1.6 | 0.18, 1.4 |
| On disk, on cores that compilers also used | 2.13, 8.5 | 2.16, 8.9 |
| On disk, with the limit of 2.5 ms | 1.25, 2.2 | 0.77, 2.2 |
| The same, on cores that compilers also used | 2.01, 9.7 | 2.01, 10.0 |

It costs up to four cores on the entry point and three on each other replica, while that load lasts.

## A sparse load

Earlier attempts polled after every event or after a preview, and were slower ([time slices](time-slices.md), [a full batch](large-request-latency.md)). This one polls from an append until
0.3 ms after its commit, for at most 4 ms, and yields. A prototype alternated every 500 ms in a full run of `mission`, with shared cores on an idle 32-vCPU machine.
Each row has about 370 batches, from the seconds in which the disk was not slow. The mean counts a latency as at most 12 ms, and its noise is about 0.1 ms.

| Polling threads | p50 | p90 | p97 | p99 | Mean (ms) |
|---|---|---|---|---|---|
| None | 6.68 | 8.41 | 9.66 | 10.5 | 6.92 |
| The event loop | 6.33 | 7.78 | 8.78 | 10.0 | 6.55 |
| **All four** (chosen) | 6.23 | 7.62 | 8.93 | 10.5 | 6.44 |

**No gain was shown at p99,** which is the fourth slowest batch of a row. The final code adds the pause after a preemption, and polls only while appends are on average at least 20 ms apart.
By calculation, that costs `mission` about 0.2 cores for each replica. Higher rates were not tried, because six replicas would then poll on most of the 32 cores.

The final code ran only on a busy machine, in memory and with 2 million accounts. Where the replicas have too few cores for their polling threads, it costs 5 to 7% at the median:

| Cores for six replicas and the harness | Without polling: p50, p90, mean (ms) | With it |
|---|---|---|
| 12 | 5.49, 9.24, 6.26 | 5.79, 8.62, 6.27 |
| 20 that compilers also used | 9.74, 18.8, 9.69 | 10.45, 17.6, 9.86 |

## Not adopted: skipping the inode

These machines have ext4 without a journal. There, a write with `O_DSYNC` is three serial requests: the data, the inode with its new modification time, and the flush.
The experiment wrote without `O_DSYNC`, and flushed the device by syncing the unchanged directory. No file system promises that this makes the data durable, so it stays an experiment.

## On four cores, and from a request's arrival

**Problem.** By default `bench` gives a replica four cores, so no thread of `mission` polled. [An earlier attempt](prewrites.md#results) with all four threads was slower there.

**Method.** One run of 150 s, with 40 million accounts and 0.02 cores of steal, had eight switches. Each was on in a random half of the periods of 300 ms, independently of the others, so every batch counts for each switch.
The run had a p50 of 5.73 ms and a p99 of 9.18. The mean counts a latency as at most 9 ms. The noise of a difference of means is about 0.04 ms, and 0.05 in the four rows that cover only the periods with polling.

| Switch | Off: p50, p90, mean (ms) | On | Verdict |
|---|---|---|---|
| The event loop polls, with a mix of the next four | 5.75, 6.94, 5.90 | 5.70, 7.14, 5.91 | The next rows cancel each other |
| From a request's first message instead of its append | 5.78, 7.29, 6.01 | 5.65, 7.01, 5.83 | **Adopted** |
| The log's writer polls too | 5.67, 6.88, 5.84 | 5.77, 7.32, 6.00 | Slower. It shares its core with a client thread and a helper. |
| The apply thread does | 5.71, 7.20, 5.93 | 5.69, 7.09, 5.90 | No gain |
| The client threads do | 5.70, 7.09, 5.90 | 5.69, 7.21, 5.92 | No gain |
| No zero-filling, checkpoint writes or other paced I/O | 5.77, 7.15, 5.97 | 5.69, 6.87, 5.85 | This bounds the gain of pausing them during a commit, which was not built. Most replicas learn of a batch too late for it. |
| No `Digest` entries for replies | 5.72, 6.97, 5.90 | 5.72, 7.07, 5.92 | They cost nothing here. |
| The seal follows after 180 ms instead of 3 | 5.69, 6.89, 5.85 | 5.77, 7.18, 5.96 | Slower, against the guess. The cause is unknown. |

**Choice.** With four to seven cores, only the event loop polls, only under a sparse load, and only while [its cores](core-placement.md) are placed and free of other programs. With any number of cores, the window
opens at a request's first message. At most two such windows follow an append, so requests that cause none cannot keep a thread polling.

**The final code** ran only on a contended host, with the same kind of switches. Commit `f74a00b2` has the switches and scripts of both experiments. Both runs were verified.

| `mission` | Switch | Off: p50, p90, mean (ms) | On |
|---|---|---|---|
| Four cores, 120 s, 0.36 cores of steal | The event loop polls | 7.19, 10.44, 7.32 | 7.30, 11.24, 7.33 |
| `--shared-cores`, 70 s, 0.11 cores of steal | From a request's first message | 6.93, 9.64, 7.10 | 6.66, 9.40, 6.85 |
| The same run | The log's writer polls | 6.85, 9.86, 7.02 | 6.74, 9.27, 6.93 |

So the earlier window gained 0.2 ms in both experiments. **The gain on four cores was not confirmed:** it is about 0.17 ms only as a sum of the first table's rows.
The first run had a p99 of 33 ms, with 8.4 ms for `disk_probe`, and the second 14.2 ms. A p50 of 5.5 ms remains unshown. A typical write still takes 1.4 ms on a calm disk against a limit of 0.4, because four replicas write to one device at once.
