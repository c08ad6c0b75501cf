# Checkpoints of a sparse id history

## Problem

The scaled `soak` scenario loads 6,250 ids over 20 hours, and its first checkpoint took 6.5 s and 26 MiB. The checkpoint
rate made no difference. Each period of 4,096 ms had its own chunks, so each id became a chunk, with a synced write, a 4 KiB
block and a manifest entry. A real ledger with one transfer every few seconds is the same case.

## Options

| Option | Verdict |
|---|---|
| Write tiny chunks in batches | Hides the time, and leaves the space and the 21,000 manifest entries. Not built. |
| Longer periods for everyone | A busy ledger would have hundreds of runs in a period, each of which a lookup must consider. Not built. |
| A second tier of groups of 128 periods, for periods with fewer than 4,096 new ids | Chosen. It reuses the runs, keys and merges. |

## Result

`apply_benchmark --accounts 1000 --ids 16000 --checkpoint-interval-mib 0 --filter none`, on a shared disk, alternated:

| | Before | After |
|---|---|---|
| Checkpoint of 8,000 ids over 10 hours (s) | 9.4, 4.7, 3.9 | 0.03, 0.04, 0.03 |
| Chunks for 16,000 ids | 16,020 | 145 |

The costs: a lookup searches both tiers, which can be two more reads in the same two rounds. Sparse ids are rewritten a
logarithmic number of times when their group merges, and stay on disk for up to 9 minutes after they expire.
