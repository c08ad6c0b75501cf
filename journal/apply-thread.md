# What remains on the apply thread

## Problem

On six machines, the apply thread took 300 to 400 ns for each transfer of `peak` (`six-machines.md`), although `apply_benchmark` applies a full batch
in 45 ns per transfer. A profile of three replicas showed 210 ns, of which 60 were preparation: batches with fewer than 2,000 accounts carry a third of that
load, and no worker received them. Ids that are up to 30 s late took 480 ns, 180 of them to search up to six generations of unsaved records.

The guess that apply is 1 ms of the latency of `mission` was wrong. By the same kind of profile, a batch occupies the thread for 1.0 ms, of which about
0.2 ms lie between the commit and the reply. The rest follows the reply or precedes the commit. The apply latency of the metrics includes what follows.

## Roofline

Decisions are serial, and each cold address costs one thread 20 to 40 ns, because of its page walk (`account-pages.md`). A transfer of `peak` has about one
cold total, and moves a line of its batch from the worker's core and 56 bytes to memory. That is an estimated 50 ns, or 20 million transfers/s.
A scattered id adds a cold bucket in each generation with unsaved records, and a second walk for its insertion, so its floor is about 110 ns.

## Changes

Three replicas and the clients shared 12 cores, with 20 million accounts and their files in memory, beside compilers on the other cores. Each figure is one run,
and the builds had no link-time optimization across crates. The times are those of the apply thread for each transfer, with 15 to 25 ns of sleeping and waking.

| Step | `peak` at 2,000,000/s | Ids up to 30 s late, at 1,000,000/s |
|---|---|---|
| Before | 210 ns, in a build that also inlined less | 480 ns |
| Workers receive smaller batches in groups and search the filter; waiting commands are prepared ahead; a generation ends only at a capture | 180 ns | 320 ns |
| The decision reads hashes instead of items, tests the home bucket without a branch, and prefetches the batch | 150 ns | 360 ns, with 0.6 cores of steal time |

The changes of a step were built together, so only the profiles separate them:

| Change | Gain |
|---|---|
| Groups and early preparation | Account lookups on the apply thread fell from 26 to 7 ns. Workers take about as much more. |
| One generation for each checkpoint | The search for a late id and the decision fell from 185 to 90 ns. `capture` pauses for 0.1 ms instead of 3.8. Peak memory is equal. |
| Hashes and the branchless test | The decision of `peak` fell from 35 to 18 ns. |
| A counting sort of spans by period, and prefetches of their records | A checkpoint of late ids takes 1.66 s of CPU time instead of 2.07. |
| Runs of the filter merge bucket by bucket | Not measured by itself. |
| A worker for every two cores instead of four | Not measured by itself. |

With every id exactly 60 s late and five times the load for 3 s, the longest gap between replies was 175 ms. The gaps of 5 s on six machines were not reproduced.

## Six replicas with 40 million accounts

Release builds alternated on one otherwise idle machine with 32 shared cores. Each ran `peak` twice for 12 s, with its files in memory, and all runs were verified.

| | `da86d9a9` | `493a5925` |
|---|---|---|
| Apply thread (ns per transfer) | 245, 251 | 219, 217 |
| Workers (ns per transfer) | 124, 126 | 195, 186 |
| p50 (ms) | 6.3, 6.5 | 6.1, 5.5 |
| p99 (ms) | 21.3, 21.5 | 16.7, 11.9 |
| Steal time (cores) | 0.03, 1.17 | 1.61, 0.64 |

The apply thread is 12% faster, and the sum of both is 10% slower. That is four times the roofline, and would fill the thread at 4,600,000 transfers/s, so
5,000,000/s is not shown. The latencies include all other changes between the two commits.

One full run of `late_ids_restart` had a gap of 5.6 s, against 10.2 s for `334aa97a` on another host. Its recovery took 13 s, and still misses the bound of 10.

## Not built

- **Postings on a second thread** would save about 20 ns. Every read of a balance would have to wait for that thread, which can be preempted.
- **One index across checkpoints,** which purges evicted entries, would save 0.3 searches for each late id. A trickle of late ids would keep its ranges alive.
- **56 bytes for each account** needs ids in only one of the two tables, which costs each lookup a second page walk (`restart.md`).
