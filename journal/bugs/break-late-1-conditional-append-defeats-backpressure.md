# break-late-1: calls behind a first conditional append escape backpressure

- **Found by:** an independent tester (a model).
- **Symptom:** A producer called `wait_for_capacity` before each append, while its first `append_after` waited for 1 s. 159 of 1,500 appends failed
  with `QueueFull`. Release 0.2.0 passes.
- **Cause:** The calls wait in the coalescer's `waiting_batches`, which neither `wait_for_capacity` nor `max_pending_bytes` counts.
- **Fix:** A client has no capacity while a batch waits for a deferred call, which normally lasts one read.
- **Test:** `client_has_no_capacity_while_its_first_conditional_append_waits_for_a_read`, and the reproduction `break-late-1`, `writer/conditional_append_defeats_backpressure.py`.
