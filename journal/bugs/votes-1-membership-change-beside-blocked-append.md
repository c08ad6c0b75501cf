# votes-1: a blocked append and a membership change cost a vote (open)

- **Found by:** an independent tester (a model).
- **Symptom:** one backup of three had an append without space. After a successful `member add --standby` and a restart of the other backup,
  nothing committed until the disk had space. `status` advised `--trust-disk`, and did not name that disk as the cause.
- **Cause:** the fix of [consumers-6](consumers-6-restart-beside-full-replica.md) syncs a view ahead of a blocked append, but not ahead of a membership, which waits behind that append.
- **Attempt:** `write_promises` also synced the last queued membership, and the replica counted its epoch as synced. The test below and the other `full_disks::` scripts of the simulator
  then passed. The change was not adopted: it alters the order of writes on which a vote relies, and neither crashes between those writes nor seeds or real processes were run.
  No rule for elections helps, because the recovery and the view change both need a write of that replica.
- **Test:** `backup_whose_append_has_no_space_answers_a_recovery_after_a_membership_change` is expected to fail.
