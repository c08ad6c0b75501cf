# A lagging replica counted as a complete copy

- **Found by:** An independent tester (a model).
- **Symptom:** `status` said "3 of 3 replicas have all of it" while one had 16 of 243 MiB, and `member replace` left 19
  of 22 segments on one voter.
- **Cause:** A replica's report referred to its own, old checkpoint.
- **Fix:** A copy must have the newest known checkpoint, or have synced and applied the log up to it with room to write
  it. `status` takes the count only from replicas with the newest checkpoint.
- **Test:** `linked_replica_with_an_old_checkpoint_and_log_is_no_copy`.
- **Cost:** None.
