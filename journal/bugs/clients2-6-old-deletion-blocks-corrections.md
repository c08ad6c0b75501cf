# clients2-6: a deletion of unrelated history fails later corrections of an import

- **Found by:** an independent tester (a model).
- **Symptom:** One transfer committed while log time was 30 days ahead, and was deleted after the reset. The second correction of a later import
  failed with `id_history_deleted`, and paid nothing.
- **Cause:** The ledger bounds the deleted ids only by their latest time, so the unused ids of a correction look up as deleted.
- **Fix:** An attempt omits one row for each earlier payment. If its retained decisions cover all its other rows, its remaining ids are unused, whatever their lookups return.
  That applies only if all attempts have guards, because an attempt could otherwise have missed a payment.
- **Test:** The reproduction `clients2-6`. `import_repetitions::deleted_success_is_not_paid_again_after_a_reset` and `import_model` check that a deleted payment is not repeated.
- **Cost:** None. The unused ids of an interrupted attempt, or of an import of balances, can still look up as deleted (the reproduction `clients2-6b`, which is expected to fail).
