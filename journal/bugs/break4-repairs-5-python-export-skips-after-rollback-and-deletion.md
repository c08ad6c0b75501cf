# break4-repairs-5: a Python export skips transfers after Ctrl-C, a rollback and a deletion

- **Found by:** an independent tester (a model).
- **Symptom:** It skipped 20 of 50 transfers without an error.
- **Cause:** After `TrimmedError`, the restarted export continues at the op that it had reached before the rollback. See break3-clients-1.
  Without the interrupt, the Rust export skipped 5 transfers too, because it trusted that the deleted ops which it had passed still had none.
- **Fix:** Python no longer subscribes again. The native subscription retains its last batch until Python has stored it, which removes the fallback of break3-clients-1.
  An export or a subscription of the plain log also [remembers the last entry that it has passed](../positions-after-rollback.md#anchors), and compares it before it skips deleted ops.
- **Cost:** Python holds one more batch until the next fetch. A stream that passes ops without items reads an entry once a second, and when the log becomes idle.
- **Limit:** The ops that a stream has passed in the last second are not covered, nor is an entry that the write-ahead log has trimmed, nor a watch whose last event is dropped.
- **Tests:** `subscription_skips_trimmed_ops_that_it_has_passed_only_without_a_rollback`, and the reproductions `break4-repairs-5` and `break4-repairs-5b`.
  `test_subscription_that_lost_a_batch_to_an_exception_detects_a_rollback` now gets the batch from before the rollback, and then the error.
