# Without `cluster_id`, one read error ended a start

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A formed replica exited at the first failed read of its superblock, instead of trying ten times.
- **Cause:** The read of the cluster id was outside the start's retry.
- **Fix:** It uses the same retry.
- **Test:** `replica_without_a_configured_id_repeats_a_failed_read_at_its_start`.
- **Cost:** None.
