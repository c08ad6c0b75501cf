# consumers-1: a second task of a Python call returned `None`

**Found by.** An independent tester (a model).

**How it showed.** After `gather`, `create_task` or `wait_for` had run a call, another task of it returned `None`, also if the call had failed.

**Cause.** All tasks of a call shared one generator, and an exhausted generator returns `None`. Concurrent tasks also bypassed the waiter's lock.

**Fix.** Each task has its own generator. A concurrent task is refused, and its cancellation does not affect the waiter.

**Tests.** `test_later_task_gets_the_same_result_or_error`, `test_second_concurrent_task_does_not_affect_the_first`.

**Cost.** One dictionary for each call.
