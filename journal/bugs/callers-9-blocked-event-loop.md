# `async for` over a backlog blocked the event loop

**Found by.** An independent tester (a model).

**How it showed.** `wait_for(consumer, 1)` returned after 12 s.

**Cause.** The next batch was always prefetched, so no fetch suspended.

**Fix.** Each fetch yields to the event loop first.

**Test.** `test_other_tasks_run_between_the_batches_of_a_backlog`.
