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

## Values from a configuration file or an earlier release

At first these only logged an error, and the cluster reported a stored value that did not hold. With a dead voter, a stored 3 also blocked `member replace`.

- **Fix:** a replica with data refuses a configured value above the limit, unless a valid stored one replaces it. A stored value must open, and no vote
  can find a commit whose copies are all rolled back, so the primary commits the highest value that its quorums provide. That many unverified voters already need all votes.
  `restore` and `force-new-cluster` lower the value for the new voters. A change that keeps the confirmation quorum, such as a replacement, needs no check.
- **Tests:** `tolerance_limit::`.
- **Cost:** such a configuration file needs an edit at the upgrade, and a cluster can no longer start small with a configured 2 and grow into it.
  A tester (a model) also found a configured 2 refused while 0.1.0 had demoted five to seven voters of one zone to four with two copies (operator4-8, admits-1). That value does not hold then,
  so the refusal stays. The error and the changelog give the steps.
- **Not covered:** seven to nine voters keep a stored 3 or 4, because a lower value would shrink their vote quorums. They log that only 2 holds: more rollbacks can
  revive an earlier epoch with fewer voters. `seven_voters_report_only_a_guaranteed_tolerance` is expected to fail; it checks the reported value, and rolls nothing back.
