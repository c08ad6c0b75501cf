# `force-new-cluster` failed on intact directories

- **Found by:** an independent tester (a model).
- **Symptom:** "segment is missing or damaged" after a trim.
- **Cause:** It took the checkpoint of the directory with the latest log, whose segments were deleted.
- **Fix:** It takes the latest checkpoint on the selected chain, and an earlier one only if a segment is missing.
- **Test:** `latest_checkpoint_is_used_although_another_directory_has_the_latest_log`.
- **Cost:** None.
