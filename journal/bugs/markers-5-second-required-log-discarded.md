# A replica of a forced cluster discarded its required log at a state transfer

- **Found by:** An independent tester (a model).
- **Symptom:** Before `import-log`, two replicas got new disks, and then the third lagged. The transfers of its current log lost their timestamps.
- **Cause:** A replica preserved one log, and the earlier log of a forced cluster already occupied that slot.
- **Fix:** Each reset of a required log adds a file. One file with several ranges would be no simpler: each range needs its own superblock for
  its scan, and a damaged file would then hide all of them.
- **Test:** `required_log::replica_with_a_preserved_log_keeps_its_current_log_through_a_state_transfer`,
  `trimming::each_reset_preserves_its_required_log_through_a_power_loss_at_each_step` and
  `trimming::damaged_file_of_a_preserved_log_affects_only_the_ops_between_its_neighbors`.
- **Cost:** The files `preserved-log-N`. Until the import, a replica also keeps a required log that it has copied from its peers.
