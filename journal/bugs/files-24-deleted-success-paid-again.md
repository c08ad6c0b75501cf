# A repetition paid a row whose success was deleted

- **Found by:** An independent tester (a model).
- **Symptom:** After `reset-time` and `delete-history`, an unchanged file paid a row again.
- **Cause:** `Deleted` in a later attempt was ignored, and the unused id of the first attempt was in the window again.
- **Fix:** No id of an earlier attempt is submitted. A row that a deleted id may have paid fails with `id_history_deleted`.
- **Test:** `import_repetitions::deleted_success_is_not_paid_again_after_a_reset`.
- **Cost:** After such a deletion, an edited file pays nothing.
