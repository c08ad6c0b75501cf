# An outvoted replica returned, and its state replaced the correct one

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart of all six replicas, the outvoted one answered 93 instead of 100. Replaced disks and a backup copied that state.
- **Cause:** The verdict was only in memory, and a state transfer selected the highest manifest hash.
- **Fix:** The superblock stores the verdict, and the start, backups and `force-new-cluster` check it. A transfer skips an outvoted peer, and prefers the checkpoint with the most holders.
- **Tests:** `outvoted_checkpoint_does_not_start_without_peers` and `outvoted_replica_is_no_source_of_a_transfer` in the hazards, and `outvoted_directory_neither_starts_nor_enters_a_backup_or_a_new_cluster`.
- **Cost and limits:** See `../divergence-verdicts.md`. A backup that ends before the verdict still has the wrong checkpoint.
