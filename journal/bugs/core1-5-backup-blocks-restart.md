# core1-5: a backup keeps a replica with an embedded store from starting

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` began while its replica was down. Each start failed with "in use by another process" for about 15 s, and then the
  backup failed too.
- **Cause:** `backup/copy.rs` locks the directory, and holds the lock while it waits for the replica to catch up.
- **Fix:** None yet. The tester's suggestion: Do not lock without `--offline`, or fail at once if the locked directory lacks the commit.
- **Test:** The reproduction `core1-5`, `checker/backup_blocks_restart_of_stored_replica.py`.
