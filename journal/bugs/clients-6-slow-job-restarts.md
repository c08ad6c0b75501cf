# A slow stale read never completed

**Found by.** An independent tester (a model).

**How it showed.** `read_at` timed out after 30 s on a job of 8 s.

**Cause.** An attempt lasted at most a quarter of the timeout. Its late answer was discarded, and the next attempt started
another job.

**Fix.** A replica reports unfinished jobs every 100 ms. The poller keeps each attempt until the call ends. Because a job may
hang, it also asks another replica after half of the remaining timeout.

**Test.** `stale_read_waits_for_its_running_job`, `read_is_not_repeated_while_its_replica_reports_progress`.

**Cost.** A job that hangs on one replica delays its read by half of the timeout instead of 0.4 s. Later stale reads avoid
that replica for up to 120 s.
