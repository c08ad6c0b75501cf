# A subscription with a short timeout failed on an idle log

**Found by.** An independent tester (a model).

**How it showed.** With a timeout of 200 ms or less, a subscription to a healthy cluster timed out.

**Cause.** A replica holds a poll for 200 ms before it reports an idle log.

**Fix.** That time is added to the timeout, unless the client knows that the op is committed.

**Test.** `idle_subscription_outlasts_a_timeout_below_the_duration_of_a_poll`.

**Cost.** An idle subscription reports an outage 200 ms later.
