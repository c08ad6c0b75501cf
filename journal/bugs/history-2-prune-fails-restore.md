# A prune failed the restore of a backup that it kept

- **Found by:** an independent tester (a model).
- **Symptom:** A concurrent `restore` reported a missing chunk.
- **Cause:** A restore reads the log before its checkpoint and the piece that spans it. A prune deletes or replaces them.
- **Fix:** If a chunk is missing, a prune has run and the checkpoint is kept, the restore restarts with the current catalog.
- **Test:** `restore_of_a_kept_backup_survives_a_concurrent_prune`.
- **Cost:** Such a restore copies its data again.
