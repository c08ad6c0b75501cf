# `backup create --offline` and `force-new-cluster` ignored the log of another member

- **Found by:** A review of the documented limits (a model).
- **Symptom:** Both succeeded without the transfers that only a longer log of 0.1.0 held.
- **Cause:** A member that was not read counted as having no earlier op.
- **Fix:** The backup reads the members' directories that are on its machine, and fails after storing if any member may have earlier required ops.
  `force-new-cluster` refuses if a member's directory is not passed and the selected log does not start at op 1, unless `--allow-history-loss` is
  passed.
- **Test:** `required_log::offline_backup_fails_if_a_member_may_have_earlier_required_ops` and
  `new_cluster_is_refused_if_an_absent_member_may_have_required_ops`.
- **Cost:** Before the import of a trimmed log, an offline backup of a cluster on several machines always reports that failure. Neither check applies
  if the program names no state machine.
