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
