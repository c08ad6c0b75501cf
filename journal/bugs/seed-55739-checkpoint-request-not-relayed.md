# A restarted replica without a link to the primary refused reads

- **Symptom:** In seed 55739, a replica waited with `ReplayCheck` until the next regular checkpoint.
- **Cause:** It asked for the checkpoint of its comparison only in its own heartbeats, which did not reach the primary.
- **Fix:** A replica with a link to the primary also reports the `uncaptured_op` of its peers that have none.
- **Test:** `restarted_replica_without_a_link_to_the_primary_serves_reads`.
