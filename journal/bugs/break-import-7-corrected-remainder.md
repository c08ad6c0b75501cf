# A corrected row was reported as imported earlier

- **Found by:** An independent tester (a model).
- **Symptom:** A file with only a corrected row paid nothing and succeeded, because the correction made it equal to a paid row.
- **Cause:** Paid rows were compared only with the declined rows as they had been.
- **Fix:** A file that is short enough to have only unpaid rows is also refused if its ignored cells have changed, or if it has nothing to pay.
- **Test:** `import_repetitions::unpaid_row_is_not_taken_for_an_equal_paid_row`.
- **Cost:** A short file from which declined rows were removed can be refused. Without any ignored column, a remainder that has all paid rows and a new one still counts as the whole file.
