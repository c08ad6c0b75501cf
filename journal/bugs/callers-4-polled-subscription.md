# A polled Python subscription stayed on an isolated replica

**Found by.** An independent tester (a model).

**How it showed.** Half of the consumers that looped over `wait_for` got neither records nor an error for 30 s.

**Cause.** Each cancellation replaced the native subscription, which forgot its suspected replicas and its timeout.

**Fix.** A native subscription that has returned no batch is kept.

**Test.** `test_subscription_that_is_polled_with_cancellations_reports_its_timeout`.
