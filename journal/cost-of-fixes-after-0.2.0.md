# The cost of the fixes after release 0.2.0

## Problem

Several fixes are on the commit path: the second ordered write of the log, the confirmation of a session on a new connection, the accounting of running time,
and the priority of the checkpoint thread.

## Method

Each run was `fernhollow bench scenarios/mission.toml` for the full 180 s, from a release build, with pinned cores. The virtual machine had 32 AMD EPYC cores and
ran nothing else, but its host had other tenants. The disk was not written beforehand. The two commits ran alternately, in the order of the table.
Every run verified its 27,360,000 transfers, reached 147,956 transfers/s, and had no view change.

## Results

**Bold** values miss the bound of 10 ms. Steal is the processor time that the host withheld, in cores.

| Pair | Commit | p50 (ms) | p99 (ms) | p99.9 (ms) | Longest gap (ms) | Steal | Busy cores of the replicas |
|---|---|---|---|---|---|---|---|
| 1 | e037aad9 (0.2.0) | 6.28 | **31.04** | 50.98 | 56 | 0.49 | 1.77 |
| 1 | f129fdbf | 10.30 | **50.94** | 79.04 | 78 | 2.47 | 2.00 |
| 2 | e037aad9 (0.2.0) | 7.52 | **22.09** | 32.61 | 30 | 0.87 | 1.80 |
| 2 | f129fdbf | 7.56 | **24.75** | 44.03 | 70 | 0.26 | 1.73 |
| 3 | e037aad9 (0.2.0) | 6.89 | **20.06** | 26.00 | 33 | 0.71 | 1.70 |
| 3 | f129fdbf | 6.24 | 8.79 | 11.40 | 13 | 0.01 | 1.54 |

The median p50 rose from 6.89 to 7.56 ms, and the median p99 from 22.1 to 24.8 ms. The newer commit has both the best run and the worst, which are also the runs with the
least and the most steal. In pair 2 it had less steal than 0.2.0, and yet a higher p99. These runs therefore neither establish nor exclude a cost of about
0.7 ms at the p50. [Four earlier pairs](sector-stamps.md#cost) with little steal gave 0.2 to 0.8 ms for the second write.

## Four scenarios with faults

Each scenario ran once at full size, with commit 2ce679bf and the default options, on another machine of that kind. Every run was verified, had no failed request,
and sustained its rate. The harness did not pin the replicas in the first two. Release 0.2.0 did not run beside them, so these runs do not measure a cost.

| Scenario | Result | p50 (ms) | p99 (ms) | Longest gap (ms) | Catch-up (s) | Steal |
|---|---|---|---|---|---|---|
| `backlog_view_change` | Passed, with 50,445 uncommitted ops and none dropped | 12.41 | 256.77 | 174 | 0.02 | 1.28 |
| `far_behind` | Missed the p99 of 10 ms, and **had one checkpoint during the transfer, instead of two** | 11.16 | **60.51** | 72 | 40.5 | 0.67 |
| `loss_30_failover` | Passed | 18.38 | 49.60 | 81 | 6.8 | 0.01 |
| `corruption` | Missed the p99 of 50 ms | 14.74 | **1,425.41** | 296 | | 0.15 |

`far_behind` missed the same two bounds before the fixes, with a p50 of 8.6 ms, a p99 of 50 ms, a gap of 12 ms and a catch-up in 36 s.
The miss of `corruption` is new: a run of 30 s before the fixes had a p50 of 10.1 ms, a p99 of 35 ms and a gap of 34 ms. Its cause was not examined. At that rate, latency follows the
shared disk, which was not written beforehand, but one run cannot exclude a regression.

## An earlier measurement

Each run was `fernhollow bench scenarios/mission.toml --max-duration-s 60`, from a release build, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
The two commits ran alternately. Every run verified its 9,152,000 transfers, and reached 148,800 transfers/s.

All times are in milliseconds, one per run.

| Commit | p50 | p99 | Longest gap |
|---|---|---|---|
| e037aad9 (0.2.0) | 5.94, 6.31, 6.65 | 16.56, 11.27, 25.50 | 110, 23, 114 |
| 14ca2272 | 6.57, 6.35, 6.22 | 16.56, 8.59, 15.34 | 35, 10, 46 |

The medians of p50 differ by 0.04 ms, which is far less than the range of either commit. Five of the six runs missed the p99 of 10 ms, so these runs
show no cost, and cannot exclude one of a few tenths of a millisecond. The fixes were not timed separately.
