# A lagging replica copied the checkpoint of a wrong minority

This bug is fixed if a peer with an earlier checkpoint runs, and is open otherwise.

- **Found by:** reading the exceptions of [the replay check](../replay-check.md#one-invariant).
- **Symptom:** C had saved a wrong checkpoint that A had not reached, and B was behind the logs of both. After a restart of all, B fetched the checkpoint of C, and that copy confirmed it.
- **Cause:** A state transfer chose the latest checkpoint. And A stopped with `ReplayMismatch` before B had fetched anything, which left only C as a source.
- **Fix:** A transfer skips the checkpoint of a peer that is still checking its replay, unless that checkpoint is confirmed, a quorum has one there or later, or no other is usable.
  A replica that differs from a minority stops only once its running peers have a checkpoint and the entries up to that op. B then replays and compares like A.
- **Tests:** `replay_evidence::replica_that_is_too_far_behind_for_a_replay_does_not_copy_a_wrong_minority`, and `replay_evidence::replica_that_is_too_far_behind_for_a_replay_confirms_a_correct_minority` for the correct cluster.
- **Cost:** B replays the ops between the two checkpoints, and the refusal by A waits for the transfer to B. If both have a changed executable, they can need the consent, as they do if B does not lag.
- **Failed attempt:** The choice of the checkpoint alone. The test still failed, because A stopped first.
- **Still open:** B copies C if A is down or unreachable, if A stops for another reason, or if the transfer from A fails. Without A, the disks and messages of B and C are the same whether C is wrong or correct, because no running replica
  has the entries to compute that state again. Any rule that refuses the wrong state therefore also stops a correct cluster with one of three voters down, for good if that voter is lost.
  `replay_evidence::replica_that_is_too_far_behind_does_not_copy_a_wrong_minority_while_the_third_is_down` is expected to fail.
