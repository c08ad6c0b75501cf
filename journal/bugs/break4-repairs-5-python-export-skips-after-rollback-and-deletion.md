# break4-repairs-5: a Python export skips transfers after Ctrl-C, a rollback and a deletion

- **Found by:** an independent tester (a model).
- **Symptom:** It skipped 20 of 50 transfers without an error.
- **Cause:** After `TrimmedError`, the restarted export continues at the op that it had reached before the rollback. See break3-clients-1.
  Without the interrupt, the Rust export skipped 5 transfers too, because it trusted that the deleted ops which it had passed still had none.
- **Fix:** Python no longer subscribes again. The native subscription retains its last batch until Python has stored it, which removes the fallback of break3-clients-1.
- **Cost:** Python holds one more batch until the next fetch.
- **Still open:** A stream whose last item is deleted skips the deleted ops that it had passed before a rollback, although they may have had items since.
- **Failed attempt:** A stream remembered the last entry that it had passed, and compared it before such a skip. [Those reads were undone](../positions-after-rollback.md#anchors).
- **Tests:** The reproductions `break4-repairs-5` and `break4-repairs-5b`. The second is expected to fail.
  `test_subscription_that_lost_a_batch_to_an_exception_detects_a_rollback` now gets the batch from before the rollback, and then the error.
