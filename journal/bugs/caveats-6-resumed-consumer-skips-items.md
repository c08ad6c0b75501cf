# caveats-6: a resumed consumer skips items after a rollback of all disks

- **Found by:** an independent tester (a model).
- **Symptom:** `export --from-op` and `tail --from` exited with 0, and skipped the items at the reused ops.
- **Cause:** A position does not identify its history. The manual's remedy, the timestamp of the last item, did not exist for exports and watches. A Python subscription
  lost it when an exception interrupted a batch, and a Rust subscription waited silently while the log was shorter than its position.
- **Fix:** Exports take that timestamp in Rust, Python, Go, Java, C and `export --consumed-time`, and so do watches. A log that ends before the item is an error at once.
  That also refuses a position from another restore of the same backup, however close the two random gaps are.
- **Open:** A bare position. The replicas' disks after a rollback equal those after a power loss, so they must accept the same numbers. The number that a consumer got before the
  rollback is also one that a correct consumer gets after it, so no check of that number can tell them apart. Only ops that are never reused would help: a random gap after
  each total restart, in a log that needs consecutive ops and that replicas of 0.2.0 apply too. For two restores, the chance of close gaps is 1 in 16,000, and 53 bits allow no certainty.
- **Tests:** `test_resumed_export_and_statement_fail_after_a_rollback` and `test_subscription_that_lost_a_batch_to_an_exception_detects_a_rollback`. The reproduction `caveats-6` and
  `op_of_another_restore_is_refused_although_the_random_gaps_are_close` use bare positions, and are expected to fail.
