# An address became the header

- **Found by:** An independent tester (a model).
- **Symptom:** In a file with semicolons, an address that ended in `, ID` was taken for the header, and no account was created.
- **Cause:** The search tried 20 rows with commas before it tried another delimiter.
- **Fix:** The earliest header among all delimiters wins.
- **Test:** `import_files::accounts_are_read_from_the_documented_column_of_the_earliest_header`.
- **Cost:** The text is scanned once for each delimiter.
