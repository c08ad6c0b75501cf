# votes-2: a late vote repeated view changes beside full disks

- **Found by:** an independent tester (a model).
- **Symptom:** with two of five disks full, the restart of a voter whose writes took 40 ms cost 3.5 to 6 s and about 15 view numbers, against 0.6 s with a fast disk.
- **Cause:** the fix of [consumers-6](consumers-6-restart-beside-full-replica.md) ends the view so that a view change verifies the voter, but the candidate started the next one
  with the first quorum that confirmed. Only chance ended the repetition.
- **Fix:** a candidate that would resign for a restarted voter waits for its confirmation, for half the timeout of the view change. That timeout doubles while nothing commits.
  The wait only delays a quorum, so the rules for votes are unchanged.
- **Tests:** `view_change_waits_for_the_late_vote_that_replaces_a_full_voter`; `view_starts_without_a_restarted_voter_whose_vote_or_confirmation_is_lost` guards against an endless wait.
- **Cost:** such a view starts up to 16 suspicion timeouts later. A voter with slow writes still costs views until the wait is long enough: five in the simulator with writes of 150 ms.
