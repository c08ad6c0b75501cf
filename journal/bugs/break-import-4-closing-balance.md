# A closing balance was booked as the opening balance

- **Found by:** An independent tester (a model).
- **Symptom:** A file with `Opening Balance` and `Balance` booked the latter.
- **Cause:** The fix of files-11 let the first name of a column win, also for amounts.
- **Fix:** Two columns of amounts are refused until `--ignore-column` names one.
- **Test:** `import_files::accounts_are_read_from_the_documented_column_of_the_earliest_header`.
- **Cost:** None.
