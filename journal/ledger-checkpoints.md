# The ledger's checkpoints and its ids on disk

`ledger-apply.md` and `first-checkpoint-of-a-sparse-history.md` describe later changes to the encoding and to the groups of ids.

## Problem

The totals of 40 million accounts are 1.28 GB, and under uniform load the 4.2 million transfers between
two checkpoints change every 4 KiB page of them. A capture may pause apply for a fraction of a
millisecond and must not slow it afterwards. `far_behind.toml` checkpoints every 5.6 s, on six replicas
that share a disk, so the cost must follow the changes. A day of ids is 13 billion records, which cannot
be in memory, and a replica may use 6 GiB.

## Three ways to capture the totals

1. **Copy** the column during capture, and encode the copy in the background.
2. **Copy on write**: apply copies a 4 KiB page before its first change, unless the snapshot has read it.
3. **Redo log** (**chosen**): the records that the id history must write anyway name both accounts and
   the amount. The snapshot sorts them into increments per account, and never reads the column.

All three were built; commit `ca7a3a9` holds the first two, and the next commit removes them. They share
the code for ids and account fields, and the encoding of totals.

Method: `apply_benchmark --ids 8000 --batches 2200 --max-speedup 6 --filter uniform`: 40 million accounts,
2,200 full batches at up to 900,000 transfers/s, four checkpoints, chunks on tmpfs. Three alternated rounds on
14 vCPUs of a virtual machine with a load average of 29 to 57, so part of every tail is preemption. A batch's
time includes any capture before it. Times are in ms.

| Way | p50 | p99 | p99.9 | Longest pause | Peak RSS |
|---|---|---|---|---|---|
| Copy | 2.0, 2.2, 2.5 | 6.4, 7.6, 8.7 | 68, 74, 96 | 95, 129, 151 | 5.4 GiB |
| Copy on write | 2.2, 2.5, 2.4 | 9.5, 10.7, 8.7 | 13.4, 15.2, 10.2 | 0.5, 0.8, 0.4 | 5.4 GiB |
| Redo log | 2.2, 2.1, 2.3 | 6.0, 6.0, 3.0 | 8.4, 8.5, 3.5 | 0.5, 0.6, 0.7 | 4.4 GiB |

Copy on write has a short pause, and then each of the next batches copies up to 64 MB. It also needs a
second column. The redo log is not cheaper in CPU time at this size: 1.2 to 1.3 s per checkpoint against
1.0 s, because sorting 8 million postings costs more than scanning 40 million rows. It wrote 129 MiB against
144, of which about 105 are ids; the other two ways rewrite every nonzero total, so that gap grows with time.
At 400 million accounts the redo log takes the same 1.2 s. Once every account has totals and groups merge, it takes
2.2 s and writes 150 MiB (mean of 119 checkpoints, on disk).

## Keeping increments bounded

Increments accumulate, so a group of 262,144 accounts merges its latest runs by size tiers. Under uniform
load all groups would reach their thresholds at the same checkpoint and replace all of their chunks, so
they take turns: one in eight merges. Rewriting a fixed fraction of the accounts at each checkpoint was
rejected without being built, because its cost follows the account count.

The obvious rule, "merge while the previous run is at most twice the result", is not enough when merges
are occasional: a small run at the end shields any number of large ones. The rule instead merges from
the oldest run that is at most twice everything after it.

## Ids

One global sorted sequence would rewrite a chunk for every late id, and one run per checkpoint would
make a lookup read up to 3,000 runs. Runs per period of id time have neither problem. Neither alternative
was built. Ids in time order are written once, since a period merges only from its fourth run on.

There is no index of the ledger's own: a chunk's key ends with its last id, so the manifest is the index,
and a capture has no catalog to copy. There is no Bloom filter, which would take 16 GB for a day. A fresh id
needs none, because its period is wholly in memory, or it is above every key of its period.

Records have a fixed size per chunk (about 26 bytes here), so a block is searched without decoding it.

The costs: 8,000 old ids from as many blocks take 16,000 reads and about 250 ms. Caching directories would
halve that, for 1.7 GB at a full day. New ids that are scattered over 20 hours make the next checkpoint
write one small chunk for each of 17,000 periods, which took 5 s, and once 55 s on a busy disk.

## Effect on apply

Separate runs of the old and the new binary differed by more than the effect: the p50 of eight alternated
runs ranged from 1.0 to 1.6 ms and from 0.9 to 2.3 ms. Both ledgers were therefore linked into one process,
with 40 million accounts each, and given batches alternately (600 each, three runs).

| Change | p50 relative to the ledger without checkpoints |
|---|---|
| Each record also appended to the snapshot's buffer, and the scan for evicted ids (6 to 15 µs) | +3%, +9%, +7% |
| Both appends prefetch 16 records ahead | +4%, +3%, +3%; later +1%, +2%, +4% |
| The same, after `preview_request` has run outside the timed part | -60%, -63%, -58% |

## A wrong guess

Cloning the window's 256 KiB of counts during capture looked free. Two runs each had a pause of 18 to
19 ms, which was first put down to preemption. Both were in the same phase, in which the heap grows, so
the likelier cause is the first touch of a huge page. The counts are now copied into a buffer that is reused.
