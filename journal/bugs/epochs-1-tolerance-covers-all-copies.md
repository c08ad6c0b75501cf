# epochs-1, epochs-2: an accepted rollback tolerance covered every copy of a commit

- **Found by:** an independent tester (a model).
- **Symptom:** with a tolerance of 2 on three voters, or 3 or 4 on six, that many rollbacks lost an acknowledged record (epochs-1). Three voters with a
  tolerance of 2 grew while one was down, and two rollbacks revived their epoch (epochs-2).
- **Cause:** the limit of [record3-1](record3-1-two-rollbacks-revive-two-voters.md) compared the value only with view-change quorums, and only in the command.
  A vote quorum is capped at all voters, so it finds a commit only if the rollbacks are fewer than its copies.
- **Fix:** one limit: below the confirmation quorum, which is at most R, and at most 2. The default always passes. It applies to the command, to a
  configured value before it is stored, and to the voters before and after an operator's change. Three voters that store 2 from an earlier release
  must therefore lower it before they grow, and raising it again needs every member. Automatic demotions keep R and four voters, so they need no check.
- **Tests:** `rollback_tolerance_that_covers_every_copy_of_a_commit_is_refused`, `change_after_which_the_rollback_tolerance_covers_every_copy_is_refused`,
  `configured_rollback_tolerance_is_not_stored_until_the_voters_can_provide_it`.
- **Cost:** seven to nine voters can no longer have a tolerance above 2, which would hold for a cluster that never had fewer.
- **Not covered:** a replica with a stored or configured value above the limit logs an error and starts, because existing directories and
  configuration files must open.
