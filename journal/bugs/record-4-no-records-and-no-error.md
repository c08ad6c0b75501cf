# A subscription on a slow link returned neither records nor an error

**Found by.** An independent tester (a model).

**How it showed.** At 1 Mbit/s, `next_batch` did not return for minutes.

**Cause.** The copies of [datapath-1](datapath-1-copies-fill-link.md) made reads expire at the replica. It reported that as
`OpNotReached`, which restarted the timeout.

**Fix.** `OpNotReached` means only that a verified replica has not seen the op commit. Every other expiry is
`ReadUnavailable`.

**Test.** `subscription_receives_a_batch_that_takes_longer_than_its_timeout`, `expired_read_is_not_reported_as_an_idle_log`.

**Cost.** A subscription now times out while no replica is verified.
