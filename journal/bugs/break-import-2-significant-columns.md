# Columns with a status or a direction were still ignored

- **Found by:** An independent tester (a model).
- **Symptom:** `PaymentStatus` with `cancelled`, a column of `D` and `C`, and a column with one rare currency were paid.
- **Cause:** Names were compared by whole words, and one unlisted value ended the check of a column.
- **Fix:** Names are also compared without separators. Any code of three capitals may accompany a known currency, and one status such as `cancelled` suffices.
- **Test:** `import_files::unknown_column_that_may_change_a_payment_is_refused`.
- **Cost:** More files need `--ignore-column`, and the lists remain incomplete.
