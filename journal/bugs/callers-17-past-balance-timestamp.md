# callers-17: Python's past balance had the timestamp of a later write

- **Found by:** an independent tester (a model).
- **How it showed:** `op` was the past op, and `timestamp_ns` the current time.
- **Cause:** A reply has the time of the latest write, and the history has only the times of transfers.
- **Fix:** From format 5 on, each checkpoint stores the op and the timestamp of every write. A past balance reads the latest write up to its op, in Rust too.
  For an earlier format, the time comes from a transfer of that op. Without one it was never stored, and Python returns `None`.
- **Tests:** `test_past_balance_has_the_timestamp_of_its_op`, `past_balance_has_the_time_of_its_op`, and `tests/state_machine/write_times.rs`.
- **Cost:** One more read per past balance, which can need the archive. Each write takes about 7 bytes of history, and 16 bytes of memory until its checkpoint.
