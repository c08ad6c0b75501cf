# break-late-1: calls behind a first conditional append escape backpressure

- **Found by:** an independent tester (a model).
- **Symptom:** A producer called `wait_for_capacity` before each append, while its first `append_after` waited for 1 s. 159 of 1,500 appends failed
  with `QueueFull`. Release 0.2.0 passes.
- **Cause:** The calls wait in the coalescer's `waiting_batches`, which neither `wait_for_capacity` nor `max_pending_bytes` counts.
- **Fix:** None yet. The tester's suggestion: Report no capacity while a deferred call waits, or reserve capacity for each waiting batch.
- **Test:** The reproduction `break-late-1`, `writer/conditional_append_defeats_backpressure.py`.
