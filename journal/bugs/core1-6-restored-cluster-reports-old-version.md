# core1-6: a restored cluster reports version 1 as active

- **Found by:** an independent tester (a model).
- **Symptom:** Five of six restored replicas ran. Requests executed in version 2, but `status` said "1 is active".
- **Cause:** `backup/restore.rs` creates the membership with the first version.
- **Fix:** The restore takes the version from the checkpoint and from the memberships in the log that it keeps.
- **Test:** The reproduction `core1-6`, `checker/restored_cluster_reports_old_version.py`.
