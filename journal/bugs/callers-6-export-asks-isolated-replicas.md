# Exports asked isolated replicas for every page

**Found by.** An independent tester (a model).

**How it showed.** With two of six replicas isolated, some clients exported 72,000 transfers/s instead of millions.

**Cause.** Each read had its own suspicions, and ignored the recommended entry points.

**Fix.** The polls of a client share one `PollRouter`. A first attempt prefers a recommended replica that has not failed a
poll lately.

**Test.** `later_stale_reads_avoid_a_replica_that_has_refused_one`.

**Cost.** None.
