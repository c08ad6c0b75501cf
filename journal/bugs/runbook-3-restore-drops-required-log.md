# A restore and the backup functions dropped a required log

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** `restore` only warned of a damaged piece and dropped all earlier ones. A program that named no state machine kept none.
- **Cause:** Both treated an unknown or damaged log as optional.
- **Fix:** `restore` refuses without `--allow-history-loss`. Without a state machine, a checkpoint requires the log unless it is a single value or a plain log.
- **Test:** `pending_import::backup_functions_keep_the_log_without_a_state_machine_and_restore_refuses_its_damage`.
- **Cost:** A state machine with its own chunks needs `prune_backups_for` to prune its log. One with a single value that requires the log must be named.
