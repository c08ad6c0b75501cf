# `tail --replica` ignored its timeout at an isolated replica

**Found by.** An independent tester (a model).

**How it showed.** With `--timeout-ms 2000`, it was still running after 30 s.

**Cause.** `OpNotReached` restarted the timeout, although the client had been told that the op is committed.

**Fix.** The client keeps the highest op of any reply. `OpNotReached` up to that op is no idle log.

**Test.** `subscription_times_out_at_a_replica_that_lacks_a_committed_op`.

**Cost.** None.
