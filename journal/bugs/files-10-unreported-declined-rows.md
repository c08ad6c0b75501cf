# Only 100 declined rows were named

- **Found by:** An independent tester (a model).
- **Symptom:** No format and no repetition showed the others.
- **Cause:** The report had a fixed limit.
- **Fix:** Every failed row is printed after its batch.
- **Test:** `import_files::every_declined_row_is_reported_and_a_closed_pipe_stops_none`.
- **Cost:** The output has a line for each failure.
