# The design of the simulator

## Problem

A million seeds must pass, so a seed may cost about 20 ms. In that time it has a hundred ops and a
few views. The schedules that lose data need four or five specific faults in order, which random
faults almost never produce.

## Checking promises instead of losses

The checker keeps every entry ever created as a tree of views, and decides by itself what is
committed, from acknowledgements as they are sent and from the bytes that each disk completed. That
turns "an acknowledgement before the sync, then three crashes" into a failure at the acknowledgement.

The state machine returns a version and a hash with every reply, so linearizability needs no search.

## Staying exactly within the guarantees

Two options for "one silent rollback at a time":

1. Restrict the injection: a token that a disk holds from a lost write until its replica has
   restarted and is verified. Most lost writes are harmless, and each would block all other disk faults.
2. Inject anything, and decide at each boot whether synced data is really gone. A second such replica
   stays down, which the protocol cannot tell from a later rollback.

Option 2 is used; 5.4% of seeds postpone a boot. Alone it would excuse a storage bug that loses data,
so the disk also records whether a fault occurred that no storage could detect. Progress works the same
way: damage is unrestricted, and whether the cluster must progress is computed from what the healed
replicas can still read. 91% of seeds end converged, and a test fails below 80%.

## Power, measured with planted bugs

Each bug was switched on alone in a scratch build, and seeds 0 to 7,999 were run. The table gives the
first failing seed for the first driver and for the current one.

| Planted bug | First | Current |
|---|---|---|
| Acknowledge before the sync | 0 | 0 |
| Replication quorum one too small | 0 | 0 |
| View-change quorum one too small | 0 | 0 |
| No larger quorum for unverified voters | 0 | 0 |
| Vote before the view is synced | 0 | 0 |
| An empty replica votes | 0 | 3 |
| Select the longest log | 1,099 | 41 |
| Truncate to the commit number | 8 | 2 |
| Commit an old view's entry by counting | 1 | 6 |
| Trust a restarted disk | 307 | 24 |
| Skip the confirmation | 178 | 0 |
| Confirm to any boot of the primary | 1,422 | 45 |
| Confirm the vote of an earlier boot | missed | 258 |
| Keep the nonce when the votes change | missed | 36 |
| Exclude a holder without a quorum | 8 | 1 |
| Recovery quorum one too small | missed | 3 |
| Recover only to the primary's synced op | 2 | 13 |
| Accept an answer to an earlier boot's probe | 58 | 124 |
| Verify any boot of a listed voter | 12 | 2 |
| Treat corruption as a torn write | 8 | 6 |
| Count a write that completes after its truncation | 23 | 3,075 |
| Keep the commit number but not the view without a superblock | missed | 6,543 |
| Skip deduplication | 1 | 0 |
| Read without confirming | 55 | 2 |
| Read quorum one too small | 133 | 149 |
| Read before `ViewStart` is applied | 9 | 2 |
| Accept the confirmation of an earlier read round | 1,709 | 3,516 |
| Use the primary's own clock | 11 | 6 |
| Stamp `ViewStart` from too few clocks | missed | 407 |
| No relays | 201 | 83 |
| No resignation | 48 | 156 |
| No bound on the apply queue | 2 | 2 |
| Count an acknowledgement of an earlier view | missed | missed in 58,000 |
| Use a disk read that was issued before a truncation | missed | missed in 58,000 |

The first driver passed almost all of 30,000 seeds, which looked like success. It was not: the model
check had just found two real bugs (the rows on the superblock and on stamping `ViewStart`), and
planting them again showed that 8,000 seeds missed both. Two changes were made together, so the table does not
separate them:

- Checks that count the votes, confirmations and probe answers that were really sent, and a check that
  a commit number never travels with a lower view than the one that committed it.
- Faults built for overlapping views: a suffix that few replicas receive before its primary fails, a
  restart on the other side of a partition, the replay of old packets, and chains of these started by
  each new view. Views per seed rose from 4.2 to 5.4, and events per seed from 13,000 to 16,000.

The two remaining misses need one replica to lead twice with an old acknowledgement in flight, and a
read of an uncommitted entry to span its truncation. `tests/scripts.rs` has a script that catches the
first. The driver now catches both: see the last section.

## Mistakes

- A replayed packet could cause the milestone that starts a replay, without time advancing. The number
  of faults that milestones start is now limited.
- The checker compared a stored head's timestamp exactly. Storage knows only an upper bound when that
  entry is damaged, which is harmless.
- Scripts assumed that A wins the first election. Any replica can, so `Cluster::start` links the others
  only to A until view 1 has started.

## Checkpoints

The state machine keeps twelve cells in chunks. Each request hashes one cell, which it reads on demand,
into its digest, so a wrong or stale chunk shows in every later reply without a checker of its own. The
checker keeps every chunk ever written, and so knows what each manifest needs.

The first 2,000 seeds passed at once, and 12,000 had one failure. That said little, because computing
progress from the real state excuses every bug that destroys a copy: findings 5 and 6 in
`simulator-findings.md` were hidden in that way. So the promise is checked at its source too: a disk that
never had a fault in its chunk files must hold all chunks of its saved checkpoint after each save,
collection and boot.

Two checks were wrong at first:

- The WAL's files were bounded by the largest retained log plus a few segments. A segment that is enlarged
  for one entry keeps its size when it is recycled, so the bound is a number of files times the size of
  the largest.
- The executor was never to lack a chunk without a disk fault. After a reset of the log, the collection
  may free the chunks of the state that the transfer is about to replace, which is harmless.

## Planted bugs as patches

The scratch build above became `crates/vsrlog-sim/planted-bugs/`. Five bugs needed more than the driver
had. Each row gives the seeds that it took, before and after the change in that row.

| Planted bug | Before | Change | After |
|---|---|---|---|
| Use a read across a truncation | missed in 58,000 | Stall the reads of the holders of a divergent suffix, and check that a served range is in the sender's log (not measured separately) | 33 |
| Count an acknowledgement of an earlier view | missed in 58,000 | None: backups now count acknowledgements too | 77 |
| Accept an earlier round of reads | missed in 3,000 | Isolate a primary, read from it, and replay what it last received | 429 |
| A copy outvotes the correct replica | missed in 3,000 | A lagging replica reaches only the nondeterministic one | 38 |
| Use the executor's reports from before a restore | missed in 3,000 | Check that the applied op is never below the restored one | 262 |
