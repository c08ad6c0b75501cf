# A Python export that had every deleted transfer got `TrimmedError`

- **Found by:** an independent tester (a model).
- **Symptom:** a consumer stored `position` after the last transfer of an op. After a deletion of that op, a new export from there failed.
- **Cause:** `position` moved to the next op only at the end of a fetched batch.
- **Fix:** it moves after the last item of each op, as in Rust.
- **Test:** `test_export_continues_after_a_deletion_of_the_consumed_ops`.
- **Cost:** none.
