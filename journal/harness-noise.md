# The harness's own share of the latency

## Problem

The clients, the load generator and the emulator share eight cores. Scheduler traces showed the emulator waiting behind the other two, and under `million` it was 0.5 to 0.8 ms late at p99
for each crossing. The generator also sends 0.065 ms late at the median. Both count as the product's latency.

## Options

`million` for 5 s with 500,000 accounts and `--directory /dev/shm`, on a dedicated 32-vCPU machine. The variants alternated in three rounds, every run was verified, and steal was at most 0.06 cores.
Commit `41d271d8` has the switches and the script.

| Variant | p50 (ms) | p99 (ms) | Emulator's lateness at p99 (µs) | Generator's lateness at p50 (µs) |
|---|---|---|---|---|
| Unchanged | 4.71, 4.26, 4.29 | 35.8, 6.82, 6.63 | 535, 775, 751 | 66 |
| **Thread classes: the emulator preempts the clients, and both preempt the generator** | 4.42, 4.24, 4.25 | 10.8, 6.08, 6.06 | 351, 305, 345 | 66 |
| The generator only on the two cores without the emulator | 4.33, 4.18, 4.21 | 6.85, 6.33, 6.33 | 379, 305, 277 | 64 |
| Senders wake 150 µs early and spin | 4.20, 4.17, 4.21 | 6.68, 6.51, 6.65 | 511, 563, 527 | 2 |

The first two runs were the first on a new machine, and its replicas used more processor time in them. Their cause was not examined.
In `mission` for 7 s, all three changes together had a p50 of 4.70, 4.74 and 4.70 ms, against 4.77, 4.71 and 4.58 without them.

## Decision

The thread classes are kept. **They lower the p99 of `million` by about 0.6 ms, and that is a gain of the harness, not of the product.** They change nothing with `--shared-cores`, where the replicas would preempt those threads too.
The generator first had a tenth of the usual share of a contended core, and [starved beside busy processes](disk-stalls.md#beside-busy-processes). It now has the usual share, with the same time slice.

Spinning removes the generator's lateness, but costs 0.2 cores, and gained nothing in `mission`. Confining the generator gained less than the classes. The two were not measured together under `million`.

## Comparing with an earlier release

The harness is part of the binary, and cannot drive replicas of another wire version. Give the earlier release the same change:

```sh
git checkout 0230f188
git cherry-pick 22f6d0bd a859483c
```
