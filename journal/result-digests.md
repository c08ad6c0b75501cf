# Digests of the results in the log

## Problem

The [replay check](replay-check.md) and the [stored verdicts](divergence-verdicts.md) inferred which executable had answered clients, and whose state was right, from
heartbeats and from disks that may be erased, stale or silent. They had 59 bug notes, 14 known issues and two configuration keys, and the simulator excused some of their hangs.

## Design

The primary logs a result once a quorum has reported it, together with the executables that were serving. Everything else reads that record. `docs/protocol.md` has the five rules.

| Decision | Alternatives |
|---|---|
| A replication quorum certifies a value that nobody opposes. | A majority of all members would stop replies and checkpoints on three of six replicas, which can commit. |
| A checkpoint is saved after its digest. | Saving first needs a stored verdict, and destroys the checkpoint from which the previous binary could start. |
| The digest precedes the next `Checkpoint` entry. | Otherwise an executor that waits at that entry needs a second reader that looks ahead in the log. |
| The entry names executables. | Digests alone miss changed logic with empty replies after a crash, which `caveats-3` reproduces. A 128-bit Bloom filter keeps the entry at 40 bytes. |
| A replay needs every named executable. | With any one of them, the previous binary could rewrite what an upgraded replica has answered (`break6-replay-2`). |
| The replica that was restored first cannot be outvoted. | Without that rule, two incompletely restored replicas certify a second payment (`caveats-2`). It is one condition of the tally. |
| A refuted replica exits only beside a peer with the certified results. | If all exit, no process is left to which an operator could send `keep-state`, so a configuration key would be needed again. |
| `keep-state` is a stored op that heartbeats spread. | An entry needs a primary whose executor has reached its view. That executor may be waiting behind the very checkpoint that is refuted. |
| The plain log has no digests. | It has no application code. It only stops a replica whose checkpoint differs from an independent majority's, and no longer compares replies. |

## Liveness

| Case | What happens |
|---|---|
| No quorum agrees, or three against three | No digest is logged, so no reply is released and no checkpoint saved. The replicas refuse clients until another one decides or an operator keeps a state. If one half completes its quorum before the primary hears the other, it wins, and no client of an application has seen the other. |
| An erased or lagging voter | It replays the log and meets every digest, so it needs no peer's memory. If its log ends before the digest and the peers have trimmed it, it fetches a checkpoint. |
| A voter cannot compute the result | If it is blocked by damage or a transfer, it completes the quorum without a value, provided that no able replica is still pending. So does a slow executor for replies, and a full disk for checkpoints. |
| A membership change | No digest follows a `Reconfigure` entry. The new epoch logs it with its own quorum. |
| A full log | `Digest` entries are exempt from the limits, and a backup whose checkpoint awaits one takes further entries. |
| Full disks, too little memory, or no digest for a minute | The checkpoint is saved as uncertified, unless it is opposed or another executable has served its requests. A later digest still certifies or refutes it. |
| A restored or forced cluster | Renumbering changes every checkpoint, so their digests are voided and keep only the executables. Digests of replies stay valid. `--to-op` can cut the log before a digest, so the restore appends one with its executables. |
| Formats 1 to 4 | A confirmed checkpoint counts as certified, and any other as uncertified. An outvoted one never starts. The stored reply checksum is still compared. Executable records are dropped, because the previous binary cannot open the converted directory. |

## Holding replies

Neither alternative has been measured, and the local record is not built. By construction, a held reply waits for one
report from a backup and a second commit.

## What failed

- The digest of a checkpoint counted toward the next interval. While a checkpoint was urgent, each one made the next due (seeds 847, 1003, 1125, 1336 and 1764).
- A checkpoint that awaited its digest counted as a running computation, which postpones a state transfer. The digest was in a trimmed part of the log (seeds 262 and 1195).
- Slow replicas first completed the quorum for checkpoints too. A wrong primary then certified its own state beside two backups with stalled checkpoints.
- The wait for a senior replica began when the primary had computed the result. A primary that was slower than its backups therefore waited for nobody, not even for itself, and was outvoted in 2 of 16 runs on a busy machine. The wait now begins at the first report.
- The primary certified a peer's last checksum from before the reset at the upgrade, which refuted every replica. Only the fixtures of killed releases showed it, because the simulator has no earlier format.
- The executables of a cut log were first stored in the superblock, so an erased or added replica, a backup and a forced cluster lost them (`digests-3`). The simulator restores no backup.
- The stored reply checksum of an earlier release can precede the first request after its checkpoint. It was compared with zero, which refuted correct replicas in 13 of 18 upgrades after a kill (`digests-2`). No fixture had that state.
- A replica that refuses to save a checkpoint with another executable's results waits at the next `Checkpoint` entry, so peers with later, uncertified checkpoints never get a quorum (seed 1553, `break-final-4b`).
  Counting it as unable ended that wait, but let a wrong minority answer, which `wrong_minority_does_not_answer_after_an_upgrade_with_an_absent_member` showed. The two states look the same, so the operator decides.
  A replica could decide by itself if its executor could drop a written checkpoint and continue.
- Two tests failed with this design although they use no digests, and the first guess blamed the wait for the `Digest` entry. Heartbeats had another size, which exposed [two](deadlines.md#the-primarys-own-bodies-starved-the-other-entry-points) older [defects](catch-up.md#the-limit-ended-while-the-voters-were-still-slow).

## Limits

It is weaker than the replay check in three ways. The plain log compares no replies. A directory of formats 1 to 4 loses its executable records, so a crash under an earlier release needs no consent.
A crash of all replicas during a rolling upgrade needs both executables or `keep-state`, because both may have answered clients. `break-replay-4` and `break6-replay-2` demanded opposite outcomes for that state, and the loss decided.

The last report of an application's replica keeps opposing a value while that replica is silent. Before, a suspicion of 18 ms ended a dispute (`digests-5`).
A checkpoint's digest also awaits a senior replica that has been silent for under 400 ms. A digest of replies does not, because that would add 400 ms to a failover.
The others store that replica's id in their superblocks, and after a restart stay disputed until they hear it, or a later checkpoint is certified (`digests-6`, seed 602).
If the only correct replica restarts during one, and its restore is incomplete too, all agree on the wrong state. No client has seen the other one.
A serving replica can confirm the checkpoint of its own executable although it was cut off while another one answered. That counts as nondeterminism.
