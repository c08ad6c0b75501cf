# core-2: with R > V, view changes prevented the recovery of an empty replica

- **Found by:** an independent tester (a model).
- **Symptom:** three replicas in two zones, one of them empty and on a disk with 30 ms per write, started 1,150 views in 60 s
  and committed nothing.
- **Cause:** each primary resigned after one timeout, because the empty voter was no supporter, and each view restarted the
  recovery.
- **Fix:** a linked empty voter counts toward R while the supporters are a recovery quorum. Excluding it from `can_lead`
  instead would start no view, and a recovery needs a primary.
- **Tests:** `empty_voter_that_every_commit_needs_recovers_without_a_view_change`.
  `state_transfer_begins_although_views_change_faster_than_its_timeout` relied on the bug for its view changes, and now
  requests handovers.
- **Cost:** none known.
