# apps-13: on CPython 3.14, Ctrl-C locked a subscription for good

**Found by.** An independent tester (a model).

**How it showed.** After about 1 in 300 interrupts, `next` reported another waiter.

**Cause.** CPython 3.14 runs signal handlers between `__enter__` and the body of a `with` statement.

**Fix.** Calls and subscriptions use a native guard that also unlocks when the unwinding drops it.

**Test.** `test_subscription_that_is_interrupted_at_any_point_loses_nothing`, which `.ci/run` now also runs on 3.14.
