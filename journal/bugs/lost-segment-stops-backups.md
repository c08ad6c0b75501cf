# One lost segment stopped all backups

- **Found by:** A review of the documented limits (a model).
- **Symptom:** The state, the log and the other segments got no backup.
- **Cause:** A catalog could list only complete checkpoints.
- **Fix:** The last attempt stores the backup without the segment, records it in the catalog, and fails with its number. Each later backup tries to add it, and fails until it has, or until that history is deleted.
- **Test:** `backup_continues_after_a_lost_segment` and `backup_succeeds_again_after_the_deletion_of_an_omitted_segment`. The first, as an expected failure, required exit code 0. It now requires the error and a restore, because such a backup is incomplete.
- **Cost:** A field in the catalog. While the last backup is incomplete, `restore` may need `--to-op` or `--allow-history-loss`.
- **Later:** A lost segment that a replica needs to start, or an archive without its marker, still stored nothing. The last attempt now adds the log to the previous
  checkpoint, and then fails as before (`backup_stores_the_log_while_the_archive_is_unmounted`). A first backup, or one whose log no longer continues the previous one, has
  nothing that could be restored.
