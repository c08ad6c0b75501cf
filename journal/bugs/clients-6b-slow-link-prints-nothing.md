# A subscription printed nothing at 2.5 Mbit/s

**Found by.** An independent tester (a model).

**How it showed.** `tail --follow` printed 0 of 3 MB in 90 s, while the replicas sent 28 MB.

**Cause.** Each answer took longer than an attempt was allowed to.

**Fix.** That of [datapath-1](datapath-1-copies-fill-link.md).

**Test.** `subscription_receives_a_batch_that_takes_longer_than_its_timeout`.

**Cost.** None beyond that fix.
