# Three damaged files passed the new checks

- **Found by:** An independent tester (a model).
- **Symptom:** Stray quotes from the header hid rows, `7.000` that was cut from `7.000.000` counted as complete, and `--control-sum 0` accepted balances without rows.
- **Cause:** The header skipped the check of quotes, the check of a cut ignored `--decimal-mark`, and balances can add up to zero.
- **Fix:** Each check covers its case.
- **Test:** `import_files::split_amount_and_stray_quotes_are_refused`, `import_files::last_line_that_may_be_cut_off_is_refused` and `import_files::accounts_are_read_from_the_documented_column_of_the_earliest_header`.
- **Cost:** None.
