# Crowded milliseconds

## Problem

A caller that needs reproducible ids gives them a fixed time, such as a settlement date. A fingerprint was the id time and 24 bits of a hash, so
a new id matched a stored one with a probability of about (ids of its millisecond) / 2^24, and each match read the disk on the apply thread.
With 30 million ids in one millisecond, a restart took over five minutes.

## Options

| Option | Verdict |
|---|---|
| More bits for all ids | 2.4 more bytes per transfer, a tenth of the history, for ids that do not need them. Not built. |
| Load the filter of a crowded millisecond from the journal | No new format, but ids that are mixed thinly with others cost a page each. Not built. |
| An optional column in the existing chunks | The filter covers the latest id times, so current ids would evict the date, and a false match in 24 bits would search all runs. Not built. |
| A second index and filter with 44 bits (**chosen**) | The same tiers under three more kinds of key. A ledger without such ids never lists them. |

A checkpoint selects the width of each period from its own records. A count per millisecond does not suffice: one batch of the main job can put
8,000 ids into a millisecond that never gets another, while 100 ids per checkpoint add up to millions in a day. The count is therefore scaled by the
age of the id time over the duration of the checkpoint. Ids that are scattered evenly behind the clock then count as their rate per millisecond.

The existing runs of the filter predict a position by interpolation, whose error grows with the millisecond. A wide run has a bucket for
8 to 16 hashes instead. The bucket implies the leading bits, so it still stores 32 per id.

A repeated batch would read a page of every run for each id. The lookup therefore resolves four ids, and searches their chunks of the journal for the others.

## Result

All figures are from a 32-core machine with a load average of 100 to 240, and builds without LTO, so wall times are noisy.

`apply_benchmark --accounts 4000000 --ids 8000` with 30 million transfers, the old and the new build at once:

| | Before | After |
|---|---|---|
| Uniform: user CPU time (s), three runs | 20.7, 19.8, 22.9 | 20.5, 20.5, 23.1 |
| Uniform: peak memory (GiB) | 1.38, 1.47, 1.50 | 1.44, 1.47, 1.42 |
| Uniform: history (MiB) | 680 | 680 |
| One millisecond: user CPU time (s), one run, with only the wide index | 97.9 | 28.4 |
| One millisecond: batch to its reply, p50 (ms) | 22.5 | 1.6 |
| One millisecond: history (MiB) | 677 | 747 |

Three replicas with default settings and two accounts, one run each, one after the other. Each cell has the CPU seconds of a replica, and then the wall seconds.

| | Current ids | One millisecond, random | One millisecond, sequential |
|---|---|---|---|
| Commit 30 million | 12.4, 44 | 22.7, 102 | 18.3, 65 |
| Restart after SIGKILL | 3.3, 8 | 6.7, 35 | 7.6, 16 |
| Commit 4 million more | 2.2, 5 | 2.7, 17 | 2.6, 10 |
| Repeat 1.6 million old ones | 0.8, 2 | 6.3, 45 | 0.9, 4 |

The same with the three clusters at once, so that they meet the same load:

| | Current ids | One millisecond, random | One millisecond, sequential |
|---|---|---|---|
| Commit 30 million | 13.2, 54 | 22.1, 100 | 18.2, 86 |
| Restart after SIGKILL | 5.0, 19 | 8.9, 35 | 7.9, 37 |
| Commit 4 million more | 2.4, 12 | 2.4, 6 | 2.5, 11 |
| Repeat 1.6 million old ones | 0.5, 2 | 1.0, 3 | 0.8, 5 |

## What was wrong at first

- The wide index had no dense tier. Its open groups span 9 minutes, and outlasted a window that a disk budget had shortened. A test of that budget failed.
- With the reads gone, the largest cost was a cache miss in each generation of unsaved records. Ending a generation only at a capture while id
  times do not advance, together with a tighter prefetch loop, halved it (1,152 to 582 samples). The two were not measured apart.
- A binary search for the millisecond in a wide run took 1,875 samples for ids that are spread over a minute. A bitmap takes 578.

## More ids than the runs have room for

The filter covered a period whole or not at all. With a memory limit of 768 MiB, the rate therefore fell from 800,000 to about 10,000 transfers/s at 20 million ids.

| Option | Verdict |
|---|---|
| Cover a part of the period's hashes | Each uncovered id still reads every run, so 10% too many ids would cost 90% of the rate. Not built. |
| Shorter values in the runs | A merge needs the memory twice, and each halving needs another representation. Not built. |
| Merge the runs on disk | It changes the format, and each new id still costs a read. Not built. |
| One Bloom filter of the whole budget (**chosen**) | It needs no merge, so checkpoints share it, and it degrades gradually. |

It replaces the runs of all wide ids once those would take half of the budget. One run with 768 MiB on an overloaded machine had a peak of 603 MiB:

| Stored ids (millions) | Processor time for each transfer (µs) |
|---|---|
| 20, before the change | 140 |
| 24 to 38 | 1.0 |
| 38 to 46 | 2.5 |
| 46 to 51 | 5.6 |
| 54 to 58 | 11 |

A restart with 58 million ids took 11 s.

## Limits

- With under 4 bits of the filter for each id, which is an estimated 130 million ids at 768 MiB, each new id reads every run of its period.
- Old ids that are repeated in another order than their first read a page of each run. A crowded millisecond has up to one run per million ids.
- Ids that are spread at random over a minute took 2.4 times the CPU time of current ones, and 3.2 times in a restart.
- The hash has no key, so a client can construct ids that collide.
