# A row that release 0.2.0 had declined was reported as imported

- **Found by:** An independent tester (a model).
- **Symptom:** A file with only that row succeeded and paid nothing, because an equal row was paid.
- **Cause:** The check of removed rows needed a row count, which that release did not record.
- **Fix:** The number of its decided rows takes that place.
- **Test:** `import_repetitions::row_that_release_0_2_0_declined_is_not_taken_for_an_equal_paid_row`.
- **Cost:** That release recorded no ignored cells either, so only a file that is short enough to be a remainder is refused.
