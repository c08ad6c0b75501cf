# The optional log made a restore fail

- **Found by:** an independent tester (a model).
- **Symptom:** "no disk space to allocate wal-N".
- **Cause:** The log before the checkpoint ignored the free space.
- **Fix:** After ENOSPC the restore is repeated with 1/8 of the retention, and then with none. `force-new-cluster` is repeated with none. A required log is never omitted.
- **Test:** `full_disk::restore_omits_an_optional_log_that_does_not_fit`.
- **Cost:** Up to two more attempts.
