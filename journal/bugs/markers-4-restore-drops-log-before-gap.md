# `restore` and `backup prune` dropped a required log before a gap

- **Found by:** An independent tester (a model).
- **Symptom:** Both succeeded, and the transfers of those ops had no timestamps.
- **Cause:** They considered only the pieces that reach the checkpoint.
- **Fix:** `prune` keeps those pieces. `restore` refuses without `--allow-history-loss`, if the state machine is named.
- **Test:** `required_log::offline_backup_of_a_lagging_replica_adds_its_required_log_or_fails`.
- **Cost:** Such a restore needs the option, or a backup that fills the gap.
- **Not covered:** With the option, `restore` drops those ops. The backup keeps them.
