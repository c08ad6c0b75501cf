# A Python subscription skipped a record after Ctrl-C

**Found by.** An independent tester (a model).

**How it showed.** 1 to 8 records were missing after 25 interrupts, or every later call raised `RuntimeError`.

**Cause.** CPython runs signal handlers after a call of a builtin. `popleft` had removed the item by then, and `acquire`
had taken a lock that no `finally` covered yet.

**Fix.** No call lies between the removal of an item and its return, and subscriptions and calls lock only in `with`
statements.

**Test.** `test_subscription_that_is_interrupted_at_any_point_loses_nothing` raises at each such point in turn.
