# A slow archive starved subscriptions

**Found by.** An independent tester (a model).

**How it showed.** 32 subscriptions got no batch and no error in 75 s, while the archive answered 461 requests.

**Cause.** The jobs of abandoned attempts occupied the connection's threads, and the reads that expired behind them counted
as an idle log.

**Fix.** Those of [clients-6](clients-6-slow-job-restarts.md) and [record-4](record-4-no-records-and-no-error.md).

**Test.** `stale_read_waits_for_its_running_job`, `expired_read_is_not_reported_as_an_idle_log`.

**Cost.** None beyond those fixes.

## Regression in 0.2.0

**Found by.** An independent tester (a model), who reran the script. CI did not run it.

**How it showed.** The subscriptions got 0 to 32 batches in four runs, against 440 with `da86d9a9`.

**Cause.** The fix of [datapath-1b](datapath-1b-low-goodput-on-narrowest-links.md) sizes a fetch by the wait for the previous one, and that wait included
the read of the archive. The fetches shrank to 8 KiB, and each still read a whole block from the archive.

**Fix.** The size follows only the time since the replica's last report on that fetch. A replica reports a running job every 100 ms, and a reply of 16 KiB or more
just before it sends it, so no message changed. Five runs gave 327 to 387 batches. Nine runs of datapath-1b gave 43% to 52% of the link's rate.

A cache of archived blocks was not built. It would hide the cause only while the blocks of all subscriptions fit.

**Tests.** `transfer_duration_excludes_the_job`, and `reproductions/reports/slow_archive_starves_subscriptions.py`. Its limit of 15 batches let two of those four runs
of 0.2.0 pass, so it is now 100.

**Cost.** None measured. In each run 4 to 8 calls still reached their timeout of 30 s, because 32 subscriptions share 12 threads that read the archive.
