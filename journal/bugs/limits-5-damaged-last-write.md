# Damage to the last write of two replicas lost a commit

- **Found by:** an independent tester (a model).
- **Symptom:** one flipped bit in the last write of two holders removed an acknowledged record.
- **Cause:** nothing on disk showed that the last write had been synced, so damage to it was discarded as a torn write.
- **Fix:** a write completes only after a second write, the sync marker, has replaced its terminator. A damaged
  acknowledged record thus keeps its ops in the vote, and the view change waits for an intact copy. A torn write has no
  marker, and is discarded as before.
- **Tests:** `damage_to_the_last_completed_write_keeps_the_head`,
  `s03_cluster_waits_for_a_commit_that_is_damaged_in_the_last_write_of_two_sources`.
- **Cost:** one more synchronous write of 4 KiB per group commit, before the acknowledgement, and disk format version 3.
  The marker takes no space. Wrong bytes in both the record and its marker still count as a rollback.
  [Sector stamps](../sector-stamps.md) removed the second write in release 0.2.0, which [brought a part of this bug back](caveats-7-dropped-last-write.md).
- **Rejected:** counting each discarded tail as a rollback in the view change. With two damaged holders of three
  replicas, all votes look the same as after two torn writes, so the cluster would either lose the commit or hang after
  a power loss.
