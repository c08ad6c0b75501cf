# caveats-6: a resumed consumer skips items after a rollback of all disks

- **Found by:** an independent tester (a model).
- **Symptom:** `export --from-op` and `tail --from` exited with 0, and skipped the items at the reused ops.
- **Cause:** A position does not identify its history. The manual's remedy, the timestamp of the last item, did not exist for exports and watches. A Python subscription
  lost it when an exception interrupted a batch, and a Rust subscription waited silently while the log was shorter than its position.
- **Fix:** Exports take that timestamp in Rust, Python, Go, Java, C and `export --consumed-time`, and so do watches. A log that ends before the item is an error at once.
  That also refuses a position from another restore of the same backup, however close the two random gaps are.
- **Open:** A bare position, from a rollback or from another restore of the same backup. [No check can refuse every such position](../positions-after-rollback.md#bare-positions).
  The manual and the example `log_consumer` now resume with the timestamp.
- **Tests:** `test_resumed_export_and_statement_fail_after_a_rollback` and `test_subscription_that_lost_a_batch_to_an_exception_detects_a_rollback`. The reproduction `caveats-6` and
  `op_of_another_restore_is_refused_although_the_random_gaps_are_close` use bare positions, and are expected to fail.
