# A slow archive starved subscriptions

**Found by.** An independent tester (a model).

**How it showed.** 32 subscriptions got no batch and no error in 75 s, while the archive answered 461 requests.

**Cause.** The jobs of abandoned attempts occupied the connection's threads, and the reads that expired behind them counted
as an idle log.

**Fix.** Those of [clients-6](clients-6-slow-job-restarts.md) and [record-4](record-4-no-records-and-no-error.md).

**Test.** `stale_read_waits_for_its_running_job`, `expired_read_is_not_reported_as_an_idle_log`.

**Cost.** None beyond those fixes.
