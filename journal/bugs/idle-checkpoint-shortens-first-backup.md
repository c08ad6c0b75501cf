# An idle checkpoint made the earlier ops of a first backup unrestorable

- **Found by:** an intermittent failure of the ledger's `positions::` test.
- **Symptom:** `restore --to-op 10` failed for a backup at op 15, which could restore only op 15.
- **Cause:** a first backup started at the replica's checkpoint. A small cluster used to have none, and now gets one a second after a request.
- **Fix:** a first backup starts at op 1 if the log up to the checkpoint is shorter than one checkpoint interval, so it copies no more log than it did.
  Copying the whole retained log was rejected: without an earlier state it restores no op, and it may hold deleted history.
- **Tests:** that test now takes a checkpoint before its backup. Tests that need no checkpoint at a time of the cluster's choice raise `idle_checkpoint_interval_ms`.
- **Still open:** the first backup of a longer log, or of a restored cluster, starts at the latest checkpoint. Later backups continue it without a gap.
