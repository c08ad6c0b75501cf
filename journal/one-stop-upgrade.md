# One stop for release 0.3.0

## Problem

Wire version 5 was frozen so that fixes could run beside replicas of 0.2.0. New facts therefore went into fields with other meanings, and
several direct fixes were rejected. Seven of the README's 34 open losses and wrong answers concerned old releases beside new ones.

## Options

| Option | Result |
|---|---|
| Speak versions 5 and 6 for one release | Rejected. A rolling upgrade would need the old replay check, the old positions and the old import beside their replacements. |
| A migration program that runs the code of `0230f188` | Rejected. It needs an old revision to build, and an adapter for each application's state machine. Users would have a step that they can forget. |
| Only version 6, and the first start converts the data | Chosen. The negotiation stays, so later releases can again be deployed one replica at a time. |

The conversion has no pass of its own. The first start rewrites the superblock in format 5, the first view selects state format 7, and the next
checkpoint has the new fields. Each of these is a write that the replica makes anyway, and whose crash it already survives.

An earlier binary cannot be made to print a new message, so an old client only reports the two versions. The replica that refuses it logs the step.

## Duration

`scripts/measure-upgrade.sh` ran on a dedicated 32-vCPU machine, from `0230f188` to `74160404`. Six replicas had 40 million accounts and 20 s of `mission`.
The load had ended, and the page cache was not dropped. The times are from the SIGTERM, and the trial balance was unchanged in each run.

| Run | Old processes have exited | First reply | All replicas are ready | Steal time |
|---|--:|--:|--:|--:|
| 1 | 1.6 s | 3.5 s | 4.2 s | 0.16 s |
| 2 | 0.8 s | 2.6 s | 3.5 s | 0.28 s |
| 3 | 0.4 s | 2.9 s | 3.1 s | 1.48 s |

## What went

| Mechanism for mixed releases | Replacement |
|---|---|
| A request for a time mark was a fence with the token `u64::MAX`. | `RequestTimeMark` |
| The replies before an oversized one were hidden in manifest pages without entries, and were lost if the snapshot had no value. | A field of the session. Old pages are ignored, because their clients cannot connect. |
| A restore searched the bytes of requests for conditional appends, to keep its checkpoint readable by 0.2.0. | It always resolves renumbered ops. |
| Clients handled the answers of 0.2.0 to two queries that it lacked. | Nothing |

## A kill at every write

`check_kill_at_every_write` preloads a library that serializes a replica's writes and syncs. It kills the process at call N, after half of the blocks if that
is a write. The test raises N until the replica has saved a checkpoint of the new format, and compares each restarted cluster with the old release's output.
