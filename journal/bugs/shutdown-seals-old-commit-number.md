# A shutdown seals an old commit number

- **Found by:** a failure of `new_clusters_retain_the_log_before_the_checkpoint` under load.
- **Symptom:** A sole replica was shut down directly after an acknowledged append. In 9 of 10 restores of its offline backup, that record had a new op.
- **Cause:** The writer takes the commit number from the status, which is published every 10 ms and was not published at a stop. The test also stopped its replicas once they had synced the entry, whether or not they knew that it was committed.
- **Fix:** The protocol thread publishes its status when it ends. The test waits for the commit number.
- **Test:** `shutdown_records_the_last_commit`.
