# Some split amounts were still paid

- **Found by:** An independent tester (a model).
- **Symptom:** An unquoted `1,234.56` before a column of invoice numbers paid 1.00, and `12,50` before a column of text references paid 12.
- **Cause:** Any other number excused the next column, and a whole number was excused in every column that is read.
- **Fix:** Only a number of the same shape excuses it, and no column with text is excused.
- **Test:** `import_files::split_amount_and_stray_quotes_are_refused`.
- **Cost:** Not fixed: `1,234` before a column of whole numbers equals an ordinary row, so only `--control-sum` detects it.
