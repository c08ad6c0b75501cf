# An import panicked when its error output was closed

- **Found by:** An independent tester (a model).
- **Symptom:** `import ... 2>&1 | head -n 1` ended between two batches with exit code 101.
- **Cause:** `eprintln!` panics if the write fails.
- **Fix:** Notes and failures ignore write errors, so the import continues.
- **Test:** `import_files::every_declined_row_is_reported_and_a_closed_pipe_stops_none`.
- **Cost:** None.
