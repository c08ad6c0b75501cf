# clients-13: ledger batches with old ids ignored the timeout and `wait_for_capacity`

- **Found by:** an independent tester (a model).
- **How it showed:** The 20th call with a timeout of 1 s ended after 21 s, and calls raised `QueueFullError` after `wait_for_capacity`.
- **Cause:** The backlog was a second queue, with its own size limit and without deadlines.
- **Fix:** Each waiting write holds a reservation in the client, which counts against `max_pending_bytes` and fails at the timeout. The prefetch gets at most half of the remaining time. The backlog's own limit is removed.
- **Test:** `writes_behind_a_prefetch_obey_their_timeout_and_max_pending_bytes`.
- **Cost:** A waiting request is checksummed twice.
