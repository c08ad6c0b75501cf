# An offline backup of a lagging replica omitted its required log

- **Found by:** An independent tester (a model).
- **Symptom:** The command copied nothing and exited with 0. After a restore, those transfers had no timestamps.
- **Cause:** The copy ended at the source's checkpoint, and the final check left out the source's own log.
- **Fix:** The copy ends at the source's commit number, and the check includes the source.
- **Test:** `required_log::offline_backup_of_a_lagging_replica_adds_its_required_log_or_fails`.
- **Cost:** None.
