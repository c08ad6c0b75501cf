# Memory limits

## Problem

The manual gave at most 1,526 MiB for 4 million accounts. A replica took 1.9 to 2.3 GiB at 150,000 transfers/s, and under a limit of 1,700 MiB
all were killed at one checkpoint and in every replay of it.

All figures here are single runs of one replica, with sequential account ids and uniform transfers offered at 1 million/s. The machine was
overloaded, so checkpoints fell behind, which is the worst case for memory. Before the change, 100 million transfers peaked at 3,873 MiB:

| Use | MiB |
|---|---|
| Account table and totals | 248 |
| Records, and their index | 1,626 and 718 |
| A checkpoint's postings | 352 |
| Heap | 904 |

The guess that a checkpoint's own buffers make the peak was wrong. It is the records of two intervals. These transfers take under 20 bytes in a request,
where the interval assumed 36, so about 42 million records were in memory, and not 22 million. The slow growth was the filter and the packed totals.

## Options

| Option | Verdict |
|---|---|
| Each replica checkpoints when its memory is short | Not possible. Checkpoints are entries, and their bytes must be equal everywhere. |
| Spill unsaved records to disk | Not built. It puts reads on the commit path. |
| Count a request's whole memory toward the interval | Not built. It nearly halves the interval of every ledger, and from about 3 million transfers/s on, a period would exceed its four dense runs. |
| Count half of it, and let the smallest member shorten the interval | Chosen. Transfers of 36 bytes or more keep their interval. |
| Fixed shares for accounts and records | Not built. Any share refuses accounts that fitted before, or wastes memory. |
| Reject accounts that do not fit, as on a full disk | Not built. The client would repeat the request, and its later transfers would wait behind it. |
| Log a refusal | Chosen. The reply is immediate and definite, and equal on all replicas. |
| Read the limit with `sysinfo` | Not used: it reads neither `memory.high` nor `pids.max`. `procfs` parses the groups and mounts. |

## The heap

With the records bounded, a replica under 1,000 MiB was still killed. Its heap had 498 MiB, and 190 with `MIMALLOC_PURGE_DELAY=0` and no huge pages. The ledger
never purges, so that no batch takes page faults. It now purges above 7/8 of the limit. A checkpoint also held up to five copies of a segment, and now
holds three. The two changes were measured only together: that replica then peaked at 977 MiB in its control group. That is too close, so the manual asks for 256 MiB more.

## Result

The first two limits are the manual's. The peaks are those of the control group, and the first two include a kill and a replay.

| Accounts | Transfers | Limit (MiB) | Peak (MiB) |
|---|---|---|---|
| 4 million | 80 million | 1,256 | 1,068 |
| 40 million | 80 million | 5,651 | 3,924 |
| 4 million | 30 million at 300,000/s | 1,700 | 1,141 |
| 4 million | 30 million at 300,000/s | 3,500 | 1,565 |

## What remains

- The pools of records never shrink, so a ledger that has been busy refuses accounts earlier than one that has just started.
- A primary that started while a member was down does not know its limit. That member then pauses its replay during each checkpoint, which suffices
  for intervals of up to twice its own with their overrun.
- Retained replies affect results, and `max_queue_bytes` must be equal on all replicas, so neither follows the limit.
