# An unpaid row was reported as imported earlier

- **Found by:** An independent tester (a model).
- **Symptom:** A file with only the declined row succeeded and paid nothing, because a paid row differed only in an ignored column.
- **Cause:** The import knew nothing of the earlier file but the values of single rows.
- **Fix:** An attempt stores its row count and a checksum of its ignored cells. A file is refused if a row that counts as paid may be an equal unpaid one.
- **Test:** `import_repetitions::unpaid_row_is_not_taken_for_an_equal_paid_row`.
- **Cost:** Such a row must be corrected in the whole file. Hashing the ignored cells into each id would have refused every file that a spreadsheet has reformatted.
