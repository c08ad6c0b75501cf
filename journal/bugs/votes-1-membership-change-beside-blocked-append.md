# votes-1: a blocked append and a membership change cost a vote (open)

- **Found by:** an independent tester (a model).
- **Symptom:** one backup of three had an append without space. After a successful `member add --standby` and a restart of the other backup,
  nothing committed until the disk had space. `status` advised `--trust-disk`, and did not name that disk as the cause.
- **Cause:** the fix of [consumers-6](consumers-6-restart-beside-full-replica.md) syncs a view ahead of a blocked append, but not ahead of a membership, which waits behind that append.
- **Fix:** none was attempted.
- **Test:** `backup_whose_append_has_no_space_answers_a_recovery_after_a_membership_change` is expected to fail.
