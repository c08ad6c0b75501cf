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

## The heap again

The release at 7/8 did not suffice. Each figure is the peak resident size in MiB of one run with one replica and two accounts, on an overloaded machine.
It includes 26 MiB of the executable. "Lookups" are 200 clients that write and look up full batches, and "late ids" are spread over a day.

| Allocator, with a limit of 768 MiB | Lookups | Late ids |
|---|---|---|
| Releases at 7/8 | 784 after 11 million | 718 after 21 million |
| Purges at once | Not run | 636 after 18 million |
| Also without huge pages | 649 after 30 million | 722, 766 and 780 after 25 to 31 million |
| Also without mimalloc's large pages (**chosen**) | 526 after 30 million | 617 after 26 million, and 608 after 32 million |
| Also without its medium pages | Not run | 594 after 26 million |
| glibc's, which maps blocks from 64 KiB on | Not run | 575 after 21 million |

The guess that the excess was only freed memory that is released too late was wrong. With immediate purges, the heap still had 450 MiB, where a profile
showed 265 MB in use. It grew once ids fell outside the filter, and 16 threads read whole chunks for the cache. mimalloc takes a block of 84 to 512 KiB
from a page of 4 MiB for that thread and size class, and frees only whole pages. `MI_ENABLE_LARGE_PAGES=0` would avoid that, but the crate has no
feature for it, so the ledger pads such blocks to just over 512 KiB. Two reading threads (674 after 23 million) and more frequent collection (684) gained less.

The first version did all this only below a limit of 2 GiB. At 2,048 MiB, late ids then reached 2,310. The release at 7/8 now also ends the use of both kinds
of pages, which gave 1,862 after 80 million ids, against 1,563 with a limit of 2,047. The purge delay cannot change while threads run.

The price below 2 GiB is page faults. With 20 million late ids, the replica took 64 s of processor time instead of 54. The cost of small pages for large
tables of accounts was not measured.

## What remains

- The pools of records shrink only after they have exceeded their share (`bugs/operator3-5-long-replay-refuses-accounts.md`), so a ledger that has been busy refuses accounts earlier than one that has just started.
- A primary that started while a member was down does not know its limit. That member then pauses its replay during each checkpoint, which suffices
  for intervals of up to twice its own with their overrun.
- Retained replies affect results, and `max_queue_bytes` must be equal on all replicas, so neither follows the limit.

## What must continue at the limit

A trial filled a ledger with references. It could then freeze no account, 83% of its plain transfers failed beside 10% of holds, and only the log reported the limit.

A freeze is now admitted from a reserve, which is half of the working memory that no account may take. Only the first update of an account counts, because a later one adds no status.

Plain transfers failed because the primary replaced the whole request in which the client had merged them with holds.

| Option | Why not, or why |
|---|---|
| The client sends the other calls again. | They would execute after its later calls, which breaks the order of a client's writes. |
| The client merges only calls of one kind. | Alternating holds and posts would get batches of about two calls, also far from the limit (calculated). |
| The primary keeps the request, and marks it. | Chosen. The ledger leaves the holds and references undecided, and executes the rest. It costs a copy of the request, and only at the limit. |

`status` fails while the primary's last refused request would still not fit. That is a recorded fact, whereas a threshold would depend on the size of the batches.
