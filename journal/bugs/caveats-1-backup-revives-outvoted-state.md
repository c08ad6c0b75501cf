# A backup revived an outvoted state

- **Found by:** an independent tester (a model).
- **Symptom:** One replica of three computed 93 instead of 100. Its checkpoint was backed up while the peers' were delayed. It was then outvoted, but a restore gave 93, also after a second backup from a correct replica.
- **Cause:** A backup refused only a directory with a verdict, and the absence of one proves nothing before the peers have their checkpoints.
- **Fix:** A replica records in its superblock the last checkpoint whose digest a majority has, or all running members if they can commit. `backup create` waits for that before it saves the catalog. The op uses a field of the verdict's record that is otherwise zero without a verdict, so the format is unchanged.
- **Test:** `backup_waits_until_the_peers_have_compared_its_checkpoint` in `crates/vsrlog/tests/cluster/determinism.rs`.
- **Cost and limits:** One more write of the superblock per checkpoint, except with fixed logic, which has no application code to diverge. A backup fails after 60 s without a confirmation. `--offline` was [fixed later](unconfirmed-checkpoint-starts-new-cluster.md). Existing backups are not checked.
- **Rejected:** Requiring a majority of all members, which fails every backup while half of them, such as the standbys, are down. Comparing every checkpoint before its save, which ties each replica's log space to the disks of its peers.
