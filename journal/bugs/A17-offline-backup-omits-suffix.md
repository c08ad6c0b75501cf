# `backup create --offline` left out the last acknowledged requests

- **Found by:** a review of the documented limits (a model).
- **Symptom:** A restore lacked the last requests, although the replica's log had them.
- **Cause:** The backup ended at the commit number on disk, which lags behind the replies.
- **Fix:** The rest of the log is copied too, and marked as unconfirmed. A later backup replaces it with committed entries, or with a
  suffix of a higher viewstamp. A restore gives it new ops, as `force-new-cluster` does.
- **Test:** `offline_backups_have_the_last_acknowledged_request`.
- **Cost:** The restore may execute a request that was never acknowledged. Damage in the suffix fails an offline backup.
