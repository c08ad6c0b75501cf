# A postponed state transfer stopped the upgraded cluster or its import

- **Found by:** An independent tester (a model).
- **Symptom:** With a lagging replica that had the only log of 0.1.0, nothing committed after a backup's restart (identity-5), the loss of a peer (identity-7) or
  a late start (identity-8). Two such replicas blocked the import (identity-11). An erased replica or a new standby copied that log and waited too.
- **Cause:** The fix of upgrades-3 postponed the transfer until the import. The import needs commits, and those could need that replica.
- **Fix:** The transfer proceeds. Before the reset, storage writes the old superblock to `preserved-log` and keeps its segments. Only subscribers read them. They are freed
  when a checkpoint no longer requires them, or a peer's current log has them. Member removal, backups and `force-new-cluster` count them as required ops.
- **Test:** `required_log::lagging_replica_commits_and_serves_the_only_required_log_after_its_state_transfer`, and
  `trimming::required_log_survives_a_power_loss_at_each_step_of_a_reset`.
- **Cost:** One reserved byte of the heartbeat, and one new file until the import. The disk must hold the old log and the transferred checkpoint; no entry is copied. Entries that
  the replica did not know to be committed are still not imported.
- **Later:** A peer's log [no longer frees them](preserved-log-freed-for-peer-log.md), and the [commit number is recorded first](import-omits-unrecorded-commits.md).
