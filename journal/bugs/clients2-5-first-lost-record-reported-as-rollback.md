# clients2-5: the first record that a restore discarded was reported as a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** A consumer resumed with the timestamp of its last record, and a restore had kept exactly the ops before it. It got `RolledBack`, which names no op at which to continue.
- **Cause:** The subscription skipped the restore's gap for the record that it read again, as if it had not consumed that position.
- **Fix:** No gap is skipped while the last item is compared, so the error is `LostHistory`.
- **Not covered:** `store_offset` still accepts the positions within that op. A subscription from one with an index above 0 fails with `LostHistory`.
- **Cost:** None.
- **Test:** The reproduction `clients2-5`.
