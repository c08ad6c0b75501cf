# Backups and the lost quorum

## Where a backup reads

| Option | Verdict |
|---|---|
| Fetch chunks and entries over the network, as a state transfer does | Works from any machine, and the source keeps the checkpoint for it. It needs chunk requests and leases for clients in the protocol, and a backup that hangs then holds disk space on a replica. |
| Copy the used blocks, as the harness does for its rollback fault | Not incremental, because a chunk has different blocks on each replica. The result is also exactly what must never be started: an old copy of a voter's directory. |
| Read the directory of a running replica, without a lock, and keep chunks and committed entries | Chosen. The replica does not take part. Recycled blocks fail their checksums, so a race costs an attempt and never gives wrong data. |

The ordinary scan cannot read a live log: a record of a later generation makes the superblock that was read first look
stale, and every new segment starts a generation. The live scan first finds the end of the superblock's generation, with the
function that the harness's copy uses, and reads nothing beyond it.

## Where a backup ends

The log records the commit number only with the next append. On an idle cluster the last request is thus never recorded as
committed, and "append, back up, restore" would lose it. So the command asks the cluster. The primary's commit number is not
enough, because backups answer requests too. It takes the primary's head, waits until that commits, and accepts any local log
that reaches that op and that view. `--offline` uses the recorded number, and has to be asked for.

## Restoring

Restoring each replica on its own machine would save copying. But two replicas that were restored to different ops would both
hold their logs as committed, and the next view would overwrite one. One command writes all directories instead, which costs the
state's size once per replica on one disk.

## A lost quorum

Shrinking the membership in place keeps the cluster id, so an old replica that returns could speak to the new history. A new
cluster through the restore path cannot be reached by old replicas or clients, and leaves the survivors' data unchanged for a
second attempt. It keeps the uncommitted suffix, as a view change does: the recorded commit number is behind the replies.

A flag such as `--force` gets pasted from a runbook. The confirmation is the last op that is kept, which only a run without it
prints, and it is not asked for when the directories meet every replication quorum.

## Checking a backup under load

Comparing the restored cluster with the live one needs a live state at exactly the backup's op, and trusts the same
code twice. `backup_restore.toml` instead gives the benchmark's verifier the run's history up to that op, followed by 500
of the run's batches that the restored cluster gets again. Batches from before the op must be recognized, later ones
must execute, and the digest of all balances must equal the reference ledger's afterwards.
