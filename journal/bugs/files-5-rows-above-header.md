# Rows above the header were dropped

- **Found by:** An independent tester (a model).
- **Symptom:** After `sort`, an import paid nothing and succeeded.
- **Cause:** Every row before the header counted as a title.
- **Fix:** A title that has an id or an amount in each required column is refused, and so is a file without rows.
- **Test:** `import_files::rows_above_the_header_and_a_file_without_rows_are_refused`.
- **Cost:** An empty file needs `--control-sum 0` or `--assume-intact`.
