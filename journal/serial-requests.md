# A client that sends one request at a time

## Problem

On three replicas and loopback, a lone append took 1.27 ms, against 0.57 ms in `ultima_cluster`, whose threads always poll.

## Where the time goes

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

## Decision

The four threads poll, but only under a *serial load*: 16 consecutive ops, each appended alone, after the commit of the previous one, and within 2.5 ms of it. The replica
must have eight cores. Such a client gains the most, and a load that needs the cores is never serial. A thread yields between attempts. If it loses its core for 1 ms,
all four stop polling for 100 times that delay.

| The final code, alternating every 100 ms | Without polling: p50, p99 (ms) | With it |
|---|---|---|
| On disk, first run | 1.36, 4.2 | 1.10, 4.1 |
| On disk, second run | 1.09, 3.2 | 0.72, 3.1 |
| In memory | 0.67, 1.6 | 0.18, 1.4 |
| On disk, on cores that compilers also used | 2.13, 8.5 | 2.16, 8.9 |

It costs up to four cores on the entry point and three on each other replica, while that load lasts.

## Not adopted: skipping the inode

These machines have ext4 without a journal. There, a write with `O_DSYNC` is three serial requests: the data, the inode with its new modification time, and the flush.
The experiment wrote without `O_DSYNC`, and flushed the device by syncing the unchanged directory. No file system promises that this makes the data durable, so it stays an experiment.
