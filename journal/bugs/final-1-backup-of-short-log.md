# A backup of a replica with a shorter log omitted unimported transfers

- **Found by:** An independent tester (a model).
- **Symptom:** Every command succeeded, and the restored ledger exported 0 of 40,000 transfers.
- **Cause:** The backup did not compare its log with those of the other members.
- **Fix:** `backup create` fails, after it has stored the backup, if a member has or may have earlier required ops.
- **Test:** `pending_import::backup_fails_while_another_member_may_have_unimported_ops`.
- **Cost:** Before the import, a stopped member fails the command unless the backup starts at op 1. `--offline` cannot compare.
- **Later:** `--offline` [compares or fails](unread-member-has-required-log.md).
