# epochs-3: an empty replica confirms an only voter's old epoch (open)

- **Found by:** an independent tester (a model).
- **Symptom:** one voter grew to two. The first started from a snapshot of before the growth and the second without its disk. The first served alone, without an acknowledged record.
- **Cause:** the check of [limits-4](limits-4-directory-from-before-growth.md) counts the messages of an empty directory, which have no later epoch.
- **Attempt:** ignoring `RequestMembership` from a non-member fixed this schedule, and broke `only_voter_restarts_beside_a_configured_replica_that_is_no_member`.
  The voter has the same files and receives the same messages in both, so a fix must make that restart wait for `--trust-disk` or `is_removed`. If the snapshot lists
  the empty replica as a standby, the same holds for every restart beside a new or erased standby, which cannot recover before a view starts.
- **Expected failures:** `empty_replica_that_is_no_member_confirms_no_epoch`, `empty_standby_confirms_no_epoch`.
