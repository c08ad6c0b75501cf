# A damaged `preserved-log` prevented starts and `force-new-cluster`

- **Found by:** A model, by reading. A test with real replicas then showed it.
- **Symptom:** Both failed with `UnreadableBlock`, even with `--allow-history-loss`. A file of length 0 counted as absent, which freed the log.
- **Cause:** The file had only the states valid and absent.
- **Fix:** A file without a valid copy may name any trimmed op and any existing segment. The replica starts, keeps those segments, reports those ops
  as damaged, and reads the file again for each request of them.
- **Test:** `required_log::replica_with_a_damaged_preserved_log_file_starts_and_keeps_that_log`.
- **Cost:** Until the import, each start adds the current log to the kept segments. If the damage is permanent, the import needs `--skip-ops` for the
  ops that no peer has.
