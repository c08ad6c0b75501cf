# break3-disks-3: a statement fails after a deletion by time that deletes nothing

- **Found by:** an independent tester (a model).
- **Symptom:** Log time had been ahead, and an earlier deletion by op had removed the transfers before that time. The error was `Trimmed`.
- **Cause:** A remainder of holds-6: the bound on the deleted timestamps is not exact.
- **Fix:** Before it reports a deleted boundary, the search reads the timestamp of the last deleted write, which the ledger keeps for past balances. If that write follows the reset and
  precedes the requested time, so does every deleted transfer after the reset. Only a read changes, so the fix also applies to version 1 of the ledger, and to earlier deletions.
- **Rejected:** Storing the requested time as the bound. The earlier deletion by op can have removed later transfers, which a statement would then omit.
- **Test:** `time_boundary_after_the_last_deleted_write_is_the_first_kept_transfer`, and the reproduction `break3-disks-3`.
  `time_boundary_follows_the_ops_before_a_reset_of_log_time` had asserted the false result for one time, and now expects the op that it finds before the deletion.
- **Cost:** One more read of a chunk, only for a time before the latest timestamp of a deleted transfer.
- **Since then:** The ledger [records the last deleted transfer](../last-deleted-transfer.md), because the last deleted write can be one without transfers, such as a new account.
