# identity-1: two rollbacks undid a tolerance that was set after a demotion

**Found by** an independent tester (a model).

**Symptom.** Two stopped voters of five were demoted, and the tolerance was set to 2. Two disks returned to the first epoch and started a view with the stopped replicas, which lost a commit.

**Cause.** The fix of record2-3 counted only the current voters, but a rollback can reach any earlier epoch.

**Fix.** `Membership::check_tolerance_copies` is the one rule for the primary and the client. It requires every member, unless the change ends epoch 0, whose voters are known.
A stored value is never assumed to have had enough copies.

**Test.** `rollback_tolerance_is_not_raised_without_former_voters`.

**Cost.** After any membership change, a higher value, a value above 1, and a repetition of the command need every member, standbys included.

**Not covered.** Directories of removed replicas that were not erased, as `member remove` demands, can still join rolled-back disks in an old epoch.
