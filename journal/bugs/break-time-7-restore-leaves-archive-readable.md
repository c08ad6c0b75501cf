# break-time-7: other users can read the archive of an unfinished restore

- **Found by:** an independent tester (a model).
- **Symptom:** The user `nobody` read records from the new cluster's directory archive while `restore` ran, and after it was killed.
- **Cause:** `backup/restore.rs` writes all segments before `write_marker`, which restricts the directory.
- **Fix:** None yet. The tester's suggestion: Call `create_private_prefix` before `write_directories`.
- **Test:** The reproduction `break-time-7`, `holds/restore_leaves_archive_readable.py`.
