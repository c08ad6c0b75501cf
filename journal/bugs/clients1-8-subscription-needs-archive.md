# clients1-8: a subscription that has caught up needs the archive

- **Found by:** an independent tester (a model).
- **Symptom:** The last consumed record was only in the archive, which was down. After its replica restarted, the subscription timed out, while a new
  one at its position got the new records.
- **Cause:** The reread of the last item in `client/rollback_check.rs` ignores only `Trimmed` and `DataDamaged`.
- **Fix:** None yet.
- **Test:** The reproduction `clients1-8`, `writer/subscription_needs_archive_after_restart.py`.
