# One serial write for a small record

**Rejected.** The prototype loses an acknowledged record in `caveats-7`, no design with one round of writes can avoid that, and it gained at most 0.1 ms.

## Problem

A commit takes two ordered writes: the record, and then its sync marker. A lone append took 0.86 ms, against 0.58 in `ultima_cluster`. [The last attempt](sector-stamps.md) to save the second write lost a commit.
The new idea was to let the marker contain the whole record, and to write both in parallel, so that either copy recovers it.
It was to be kept only if it survived every fault that the two ordered writes survive.

## The prototype

Commit `14033160` has it. The copy is a repair record in the next block, written by a second thread. Its header has the new head, as a marker's does, so recovery and the format are unchanged.

It applies only to records of one sector, with up to 184 bytes of body. With a larger copy, a valid header beside an incomplete body is either a torn write or later damage.
Discarding it loses a record that is damaged in both copies, which the marker reports today. Keeping it stops the cluster after a power loss, as in `caveats-8`.

## Fault analysis

These rows are reasoned from the recovery code. Only the last was run, and it ended the work, so the exhaustive tests and the simulator's runs were not written.

| Fault | Two ordered writes | Record and copy in parallel |
|---|---|---|
| Power loss, with each sector old, new or random | Discarded, or kept whole | The same |
| Power loss that garbles only the body in the copy's sector, and tears the record | Discarded | **Reported as damaged**, so a single replica waits |
| Reordered writes | Impossible | Harmless |
| The record is dropped, misdirected or damaged later | Reported as damaged, and repaired from peers | Recovered from the copy, which is better |
| The marker or the copy is dropped, misdirected or damaged later | The record is kept | The same |
| Two separate faults hit both | Lost, as a rollback | The same |
| **One fault drops what is in flight at one instant, and reports success. The power fails after the reply.** | It hits one of the two writes, so the record is kept or reported as damaged | **It hits both, and the record is lost silently** |

The last fault is an ignored flush, a controller that resets and loses its cache, or one dropped request into which the kernel has merged two adjacent writes.
The copies do not fail independently: three parallel writers caused 0.8 flushes per commit, so one flush often covered both copies.

With the prototype, the unchanged `caveats-7` lost the acknowledged record with one, three and six replicas. The same binary passed with ordered writes. `caveats-8` passed, but its record is too large to get a copy.
The injector of `caveats-7` drops each write that contains the record's text. A scrambled copy, or asynchronous I/O, would therefore pass it by hiding from the injector, and would be no safer.

**No layout helps.** After one round of writes that was dropped, the disk equals one whose power failed before that round. Recovery must restart from the second without the record, so it does so from the first.
Evidence that survives the fault must be written in another round, and evidence from an earlier round would make an unstarted write look like damage. So it must be a later round.

## What it would have gained

All figures are from a dedicated 32-vCPU machine, with alternating variants. A lone append of 64 bytes to three replicas in one process, for 1.5 s each:

| | p50 (ms) | p99 (ms) |
|---|---|---|
| Two ordered writes | 0.93, 0.98, 0.98 | 1.38, 1.35, 1.47 |
| Record and copy in parallel | 0.95, 0.98, 0.87 | 1.44, 1.43, 1.32 |
| No marker at all, which is the bound | 0.69, 0.71, 0.67 | 1.02, 1.01, 1.06 |

The writes by themselves, as the median in ms of 400 commits. The writers share one device, and `experiments/sync-marker.c` in commit `41d271d8` is the program.

| Writers and record | Ordered | Two threads | Two asynchronous writes | Two writes, then one flush | No marker |
|---|---|---|---|---|---|
| 1, 4 KiB | 0.27 | 0.21 | 0.20 | 0.18 | 0.12 |
| 3, 4 KiB | 0.42 | 0.34 | 0.29 | 0.30 | 0.21 |
| 1, 368 KiB | 0.39 | 0.38 | 0.38 | 0.40 | 0.24 |
| 6, 368 KiB | 1.12 | 1.58 | 1.50 | 1.51 | 0.83 |

The guess that parallel writes cost as much as one was wrong: for small records they save about 40% to 60% of the marker's time. **For a full batch a copy gains nothing, and on a shared disk it loses 0.4 ms,** because it doubles the bytes.

## What stands in the way

The marker costs a lone append 0.27 ms, which is the whole gap to `ultima_cluster`. That is the price of detecting a dropped write. A lone transfer was not measured, and has the same two writes.

A cluster could instead reply once more than a quorum has finished the first write. That was not built. It also loses a commit if the same fault hits all of those disks, which today is detected.
