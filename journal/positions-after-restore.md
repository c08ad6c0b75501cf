# Positions after a restore

## Problem

A consumer stored position 31.1, a backup that ended at op 4 was restored, and 15 records were appended. `tail --from 31.1`
exited with 0 and printed only the last few: the restored cluster had given ops 5 and up to new records. The cluster id changes
in a restore, but users store positions and bare op numbers without it.

## Options

| Option | Result |
|---|---|
| A history id in `Position` | Rejected. `--from-op`, `--at-op`, `read_at` and every position from 0.1.0 are bare numbers. They would have to stay unchecked, or fail for ever above the restored op, also for the new cluster's own records. |
| A real gap in the log | Rejected. The WAL index, ranges, repair, view histories and the commit rule all compute with consecutive ops. |
| Apply the log offline, and start from one checkpoint at a high op | Rejected. `restore` would need the state machine and its memory, and `Client::subscribe` would lose every request since the backup's checkpoint. |
| Keep the log's numbers, and add an offset at the API | Rejected. `status`, metrics, `--to-op` and `inspect` would differ from positions for the life of the cluster. |
| Renumber the carried entries to end directly below the first new op | Chosen. The two numberings differ only for those entries, which sit in the range that no position can name, and only until they are trimmed. The protocol is unchanged. |

The list of gaps is in the executor's section of the checkpoint. The restore rewrites only that section, so it needs no state machine.
A backup without a checkpoint gets one that stands for the initial state. The list is constant for a cluster, so it needs no log entry.
The cost is one pass over an empty list per applied entry.

## The size of the gap

Ops are JSON numbers, so they should stay below 2^53 = 9.0e15.

- A fixed gap fails for two restores of one backup, which would get the same ops.
- The time in microseconds (1.8e15 now) orders the restores, but depends on a clock, assumes under a million ops a second, and puts
  two restores of the same minute only 6e7 ops apart.
- Chosen: 2^40 plus a random share of a sixteenth of what is left, so 2^49 sizes at first. Ninety of the largest gaps in a row stay below 2^53.

A position of the restore with the higher ops is not in a gap of the other, but in its future. So an op more than 2^34 beyond a verified
replica's log fails too. That is 32 hours of lag at 150,000 ops a second, and leaves 2^35 / 2^49 = 1 in 16,000 pairs of restores in which
such a consumer waits.

## What I missed at first

- Position (H + 1, 0) is valid and (H + 1, 1) is not, while `read_at(H + 1)` must fail. Replicas refuse every op in a gap, and
  `Position::skip_gap` makes the one exception.
- `tail --from` and `export --from-op` print nothing if the position is beyond the last record, and so never asked a replica. `CheckOp` exists for that.
- `trim` at a position of another restore would have removed every record.
- A lone survivor's uncommitted suffix may differ from what the old cluster committed at those ops, so it gets new ops. But an append
  records only the commit number before it, so the last acknowledged record always looked uncommitted, and every consumer that had caught up would have
  failed. An idle log now records its commit number in the superblock write that it made anyway.
