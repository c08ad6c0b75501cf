# A repetition of archived ids never got its first answer

**Found by.** An independent tester (a model).

**How it showed.** With 60 ms of archive latency, `create_transfers` failed with `OldIdLookup` at every attempt.

**Cause.** The lookup is a stale read that took longer than a quarter of the timeout.

**Fix.** That of [clients-6](clients-6-slow-job-restarts.md).

**Test.** `stale_read_waits_for_its_running_job`.

**Cost.** None beyond that fix.
