# Two repetitions paid the same rows after a reset of log time

- **Found by:** An independent tester (a model).
- **Symptom:** An unchanged file with 600,000 rows made 1,096,000 payments.
- **Cause:** One import took an attempt for expired, and the reset let the other use its ids.
- **Fix:** The ledger refuses the batches of an attempt once the next one has begun. [The design](../csv-import.md#the-second-design) has the alternatives.
- **Test:** `import_repetitions::paused_import_pays_nothing_after_a_repetition_and_a_reset` and `payments::guarded_batch_executes_only_in_version_2_while_its_guard_holds`.
- **Cost:** The ledger has a version 2, which every cluster activates with one change of its epoch.
