# A damaged file paid wrong amounts

- **Found by:** An independent tester (a model).
- **Symptom:** A cut amount, an unquoted `1,234.56` and two stray quotes were each imported with exit code 0.
- **Cause:** Each leaves valid CSV, and only the optional `--control-sum` detected it.
- **Fix:** Each is refused unless a control sum or `--assume-intact` is passed.
- **Test:** `import_files::split_amount_and_stray_quotes_are_refused` and `import_files::last_line_that_may_be_cut_off_is_refused`.
- **Cost:** An intact file is refused if an ignored number after its amount could always continue that amount. Only a control sum detects missing rows.
