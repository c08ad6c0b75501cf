# core1-5: a backup keeps a replica with an embedded store from starting

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` began while its replica was down. Each start failed with "in use by another process" for about 15 s, and then the
  backup failed too.
- **Cause:** `backup/copy.rs` locks the directory, and holds the lock while it waits for the replica to catch up.
- **Fix:** Only an offline backup locks the directory. An online one retries, and reads the store through the socket once the replica runs.
- **Rejected:** Locking a directory that has the commit. A scheduled backup would still keep its replica from starting for the whole copy.
- **Cost:** A stopped replica with an embedded store needs `--offline`, which the error says.
- **Test:** `online_backup_does_not_lock_a_stopped_replica`, and the reproduction `core1-5`.
