# A zone that 0.1.0 demoted had no joint vote

- **Found by:** An independent tester (a model).
- **Symptom:** Four of six replicas ran, and nothing committed.
- **Cause:** The memberships of 0.1.0 have no tie-breakers, and only the next change added them.
- **Fix:** The primary proposes an epoch with the same members when the tie-breakers are missing.
- **Test:** `membership::zone_that_was_demoted_without_a_joint_vote_gets_one`.
- **Cost:** One epoch after such an upgrade.
