# boots-4: with a rollback tolerance of 2, processes that restarted together were never resumed

**Found by** an independent tester (a model).

**Symptom.** With `uses_restart_record`, five of six processes restarted together and waited for a sixth vote.

**Cause.** The fix of A2 counted no unverified witness, so no replica became the first resumed one.

**Fix.** `replica/witnesses.rs`: with a tolerance of k, the witnesses must be a quorum without any k - 1 unverified ones. Those echo a round number that was drawn
after all of them were heard, so they ran at one time and cannot have been rolled back in turn.

**Test.** `five_of_six_processes_that_restart_together_are_resumed_with_a_rollback_tolerance_of_two`. The scripts of A2 still pass.

**Cost.** Eight bytes per heartbeat. Four of six still wait, because two of them may be rolled back.
