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
