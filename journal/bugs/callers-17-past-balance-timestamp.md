# callers-17: Python's past balance had the timestamp of a later write

- **Found by:** an independent tester (a model).
- **How it showed:** `op` was the past op, and `timestamp_ns` the current time.
- **Cause:** A reply has the time of the latest write, and the history has only the times of transfers.
- **Fix:** `timestamp_ns` is `None` if that write is after `op`. Rust's `time` stays current, and names its own `write_op`.
- **Test:** `test_past_balance_never_has_the_timestamp_of_a_later_write`.
- **Cost:** The time of a past op is not available. That would need a stored time for every write, which existing histories lack.
