# A replica whose embedded store was deleted kept saving checkpoints

- **Found by:** An independent tester (a model).
- **Symptom:** After `store/` was deleted below a running replica, that replica stayed ready, saved checkpoints and trimmed its log. Once
  that had happened on all three, the next restart found no state.
- **Cause:** redb kept writing to the unlinked file. The check of a file's identity covered only the log and the chunks.
- **Fix:** `RedbStore::open_snapshot`, which each checkpoint calls after its write, checks that the path still names the open file.
- **Test:** `deleted_or_replaced_store_stops_its_replica_at_the_next_checkpoint`.
- **Cost:** Three `statx` calls per checkpoint, and one per page of an import.
