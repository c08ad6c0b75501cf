# consumers-4: a partition looked like an idle log

**Found by.** An independent tester (a model).

**How it showed.** A subscription that reached only an isolated replica got neither records nor an error, while the majority committed.

**Cause.** That replica answered `OpNotReached`, which restarts a subscription's timeout.

**Fix.** A replica that reaches no quorum answers `ReadUnavailable` for an op that it lacks. It still serves the ops that it has.

**Test.** `isolated_replica_does_not_report_an_idle_log`.

**Changed test.** `subscription_times_out_at_a_replica_that_lacks_a_committed_op` isolated its backup, which now gives the other
rejection. It makes the backup lag behind a slow link instead, with the same assertion.

**Cost.** An idle subscription now times out while the whole cluster lacks a quorum. Its next call continues at the same position.
