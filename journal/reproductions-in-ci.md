# Running every reproduction in CI

## Problem
CI ran 21 of about 250 reproductions, so [reports-3](bugs/reports-3-slow-archive-starves-subscriptions.md) returned unnoticed. Many scripts have timeouts or
measure rates, and one unreliable script fails the whole run.

## Measurements
Each pass shared 32 cores with other builds and tests. No pass had an idle machine.

| Load average | Concurrent scripts | Scripts without their expected outcome |
|---|---|---|
| 150 to 390 | 12 | 10 of 243, apart from one missing program |
| 100 to 290 | 14 | 12 of 243 |
| 75 to 110 | 14 | `clients-20`, `scale-3` |
| 70 to 140 | 16 | `scale-3` |

At a load of 100, the scripts took 6,500 s in sum and about 3,000 CPU-seconds. Together they used at most 13 GB of disk, mostly for preallocated logs, and 19 GB of memory.

`clients-3` had a race: an idle checkpoint caused the expected stop before the script asked for a checkpoint. The other failures were timeouts, missed rates, view changes,
and one setup in which the disks were not full (`storage-3`). They are attributed to the load because most ended when it fell. No limit was loosened.

## Options

| Option | Result |
|---|---|
| Running them beside the Rust tests | Rejected, because the first two passes show what load does. They have a stage of their own. |
| Running alone every script that has failed under load | Rejected. Those 14 would take about as long as all others together. Only four that measure a rate or count view changes are `exclusive`. |
| Data directories in memory | Not tried. It would change the timing that some triggers need. |
| Merging `list.tsv` by union | Removed. Changes to adjacent rows left both versions of six rows. |

`scale-3` never reached its rate, with at most 243,000 of 280,000 transfers/s. `clients-20` passed two of five runs, and `deploy-6` two of five. These three
are `manual` until runs on an idle machine show that they are reliable.

## Scripts that failed now and then

With 403 scripts, each run of CI had about two unexpected outcomes, different ones each time. To find more, all ran with 24 jobs at load averages of 60 to 370, and suspects ran in loops.

| Script | Cause | Fix |
|---|---|---|
| `quorum-2` | The first guess, a bug of `bootstrap`, was wrong. Its replicas had ephemeral ports, and one found its port in use at its restart, in 1 of 113 runs. | Four fixtures did that, and now take ports below 32768. Over 200 runs then passed. |
| `record-2` | It ignored the result of `handover`, which fails while the successor lags. That cause is inferred. | `move_primary` repeats the command, in 14 scripts. It also pins a replica that is already the primary, so that it does not yield to a nearer one. |
| `groups-2` | The drain also shrinks the catalog, which changes the least loaded node. The move had another target in 7 of 14 runs. | The group and its target have nodes without the catalog. 20 of 20 runs reached the trigger. |
| `core1-1` | Its low limit on retained replies also dropped the reply to a call of the setup. | That call is repeated. |
| `payments-6` | It took a real lag of one op for the bug. | [It compares with the exact value.](loosened-checks.md#restored-checks-and-changed-setups) |
| `break3-disks-1` | The product: if the primary's pauses since its last entry add up to over 1 s, none of that idle time counts toward ages. 4 of 10 runs failed at a load of 300. | Not fixed, and a known issue. The mark before such a step could keep the running time. With a larger tolerance, 8 of 8 runs passed at a load of 370, but a later one failed, and so did 5 of 6 with a replica that was paused 90% of the time. So that is not the only cause. By reading, any step loses the idle time if the pipeline is not empty, because its mark is then omitted. The script now has the tag `low-load`. |

Some setups must win a race, against a view change or a timer of 3 ms. Such a script now prints `trigger missed`, and the runner repeats it up to four times.
Repeating every setup error was rejected, because a hang of the product often shows as one. A repetition is no substitute for a cause: `groups-2` would have missed four times in 6% of the runs.

Five verdicts that are a delay or a rate failed under load: `datapath-9` at a load of 100 and of 300, `break2-clients-1` at 240, and `datapath-3`, `datapath-8` and `ledger-8` at about 300.
The others of that kind passed: `datapath-1`, `-1b`, `-1c`, `-4`, `-5`, `-11`, `-12` and `-13`, `clients-11` and `reports-6`, among scripts with a plain timeout. All remain in CI with their limits.
At a load of 300, the setups of `datapath-7`, `limits-3` and `ledger-8` also exceeded a client's timeout. They are unchanged.

`protocol-3c` once got a **wrong answer** at a load of 275, before `011a0865`: two upgraded replicas served a state that the old one contradicts. It passed 24 of 24 runs after that commit, 16 at a time on one core.
The cause remains: with the old replica paused for 1 s at the request, 2 of 3 runs failed, and with pauses of up to 0.3 s none of 9. It is a known issue, and the script has the tag `low-load`.

## Duration

| Part | Before | Change |
|---|---|---|
| 396 concurrent scripts, 8,050 s in sum | 16 jobs, on 8 cores on average | 24 jobs |
| Seven `exclusive` scripts | 264 s, one at a time | All passed at a load of 120, so they run together, with five that failed under load, under the tag `low-load`. |
| Five earlier releases | Each compiled the same versions of the dependencies | The others start from a copy of the first one's target directory. A wheel that no script used is not built. |
| The tests' build | Included 56 examples that no test starts | `--tests` omits them. |

Building the earlier releases with less optimization, or beside the tests, was not tried, because either changes the timing of tests.
