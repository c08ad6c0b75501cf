# break-time-7: other users can read the archive of an unfinished restore

- **Found by:** an independent tester (a model).
- **Symptom:** The user `nobody` read records from the new cluster's directory archive while `restore` ran, and after it was killed.
- **Cause:** `backup/restore.rs` writes all segments before `write_marker`, which restricts the directory.
- **Fix:** The first segment that a restore or a backup writes creates and restricts its directory. Doing so at the start of the restore would leave that
  directory behind after a failure.
- **Tests:** `other_users_cannot_enter_an_archive_that_has_no_marker_yet`, and the reproduction `break-time-7`.
