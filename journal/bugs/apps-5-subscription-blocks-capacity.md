# Idle subscriptions blocked `wait_for_capacity`

**Found by.** An independent tester (a model).

**How it showed.** With `max_pending_bytes` of 2 MiB and no append pending, the wait took its whole timeout.

**Cause.** Only a client without any pending call had room for two large requests, and a subscription always has a poll pending.

**Fix.** Polls have their own budget of `max_pending_bytes`. So pending requests also cannot fail a subscription with `QueueFull`.

**Test.** `polls_and_requests_do_not_take_capacity_from_each_other`.

**Cost.** A client that fills both budgets holds twice `max_pending_bytes`.
