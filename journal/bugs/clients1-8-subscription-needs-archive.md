# clients1-8: a subscription that has caught up needs the archive

- **Found by:** an independent tester (a model).
- **Symptom:** The last consumed record was only in the archive, which was down. After its replica restarted, the subscription timed out, while a new
  one at its position got the new records.
- **Cause:** The reread of the last item in `client/rollback_check.rs` ignores only `Trimmed` and `DataDamaged`.
- **Fix:** While the read of the last record is delayed, the client also reads the log entry of its op. An equal timestamp ends the check.
- **Rejected:** Skipping the check after a timeout would take an unreachable archive for proof that nothing was rolled back.
- **Not covered:** If the write-ahead log has trimmed that entry too, the archive has the only evidence, and the subscription waits for it.
- **Test:** The reproduction `clients1-8`.
