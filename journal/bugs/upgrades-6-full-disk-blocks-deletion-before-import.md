# A full disk blocked a deletion by time before the import

- **Found by:** An independent tester (a model).
- **Symptom:** `delete-history --before-time` timed out.
- **Cause:** It imported first, for the timestamps, and the full disk refused that import.
- **Fix:** The importer asks the primary before a request that the reserve does not admit, and fails with `NoImportSpace`. The deletion then finds
  its op from the timestamps in the log.
- **Test:** `pending_import::deletion_by_time_uses_the_timestamps_of_the_log_if_the_import_is_blocked`. It blocks the import by damage, because the fixtures fit in the reserve.
- **Cost:** One round of statuses per large import request.
