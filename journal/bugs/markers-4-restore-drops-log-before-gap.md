# `restore` and `backup prune` dropped a required log before a gap

- **Found by:** An independent tester (a model).
- **Symptom:** Both succeeded, and the transfers of those ops had no timestamps.
- **Cause:** They considered only the pieces that reach the checkpoint.
- **Fix:** `prune` keeps those pieces. `restore` writes each intact run of them as a preserved log.
- **Test:** `required_log::offline_backup_of_a_lagging_replica_adds_its_required_log_or_fails` and
  `required_log::restore_omits_only_the_damaged_log_ranges_of_a_required_log`.
- **Cost:** Those pieces are read twice. If no state machine is named, a restore of a checkpoint with chunks copies all pieces of the backup.
