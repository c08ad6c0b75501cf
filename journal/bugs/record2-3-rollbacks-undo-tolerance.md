# record2-3: two rollbacks undid a rollback tolerance of 2

**Found by** an independent tester (a model).

**Symptom.** `member set-rollback-tolerance 2` succeeded on three of five voters. Two of them returned to earlier snapshots and started a view with the two others, which lost a commit.

**Cause.** The value is in the membership, which a rollback undoes, and the change needed only the ordinary quorums.

**Fix.** A higher value needs so many voters that the others and the tolerated rollbacks are no quorum under the previous value. The primary refuses the change with fewer,
and the client reports success only when that many have synced the epoch.

**Test.** `rollback_tolerance_is_raised_only_if_that_many_rollbacks_cannot_undo_it`.

**Cost.** Raising the value to 2, or repeating that command, needs three of three voters, or four of five. A repetition assumes that the previous value was 1.
