# The cost of the fixes after release 0.2.0

## Problem

Several fixes are on the commit path: the second ordered write of the log, the confirmation of a session on a new connection, the accounting of running time,
and the priority of the checkpoint thread.

## Method

Each run was `fernhollow bench scenarios/mission.toml --max-duration-s 60`, from a release build, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
The two commits ran alternately. Every run verified its 9,152,000 transfers, and reached 148,800 transfers/s.

## Results

All times are in milliseconds, one per run.

| Commit | p50 | p99 | Longest gap |
|---|---|---|---|
| e037aad9 (0.2.0) | 5.94, 6.31, 6.65 | 16.56, 11.27, 25.50 | 110, 23, 114 |
| 14ca2272 | 6.57, 6.35, 6.22 | 16.56, 8.59, 15.34 | 35, 10, 46 |

The medians of p50 differ by 0.04 ms, which is far less than the range of either commit. Five of the six runs missed the p99 of 10 ms, so these runs
show no cost, and cannot exclude one of a few tenths of a millisecond. The fixes were not timed separately.
