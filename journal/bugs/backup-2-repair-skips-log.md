# `--repair` never repaired a piece of log

- **Found by:** an independent tester (a model).
- **Symptom:** After one flipped bit, `--repair` exited with 0, and `verify` and `restore` still failed.
- **Cause:** Only the copy of the current checkpoint looked at the option.
- **Fix:** After the backup, a repair runs the check of `verify`, copies each damaged object again, and fails if damage remains.
- **Test:** `repair_replaces_a_log_range`, `repair_fails_if_damage_remains`.
- **Cost:** A repair reads all backups.
