# `member replace` removed the logs of 0.1.0 before their import

- **Found by:** An independent tester (a model).
- **Symptom:** After three replacements, the export had 0 of 168,000 retained transfers.
- **Cause:** Only segments counted as history, and a state transfer omits the log before the checkpoint.
- **Fix:** For a removal, `find_history_holders` counts a voter only if its log has every required op that the removed
  member may have.
- **Test:** `member_is_not_removed_with_the_last_log_that_has_required_ops`.
- **Cost:** Before the import, a dead member needs `--allow-history-loss` if its log may start earlier than those of the
  other voters.
