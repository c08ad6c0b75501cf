# promises-1: a hung read on the primary stops all writes

- **Found by:** an independent tester (a model).
- **Symptom:** The primary's disk hung, and a client repeated a stored id. Nothing committed and no view change began, beside five healthy replicas.
- **Cause:** The queue waited for the executor's read. No entry was appended, so the primary did not lag, and the rule for stalled commits applied only to entries in transit.
- **Fix:** [One rule for a primary without progress](../primary-progress.md).
- **Test:** `primary_hands_over_if_its_read_for_the_only_request_hangs`.
