# A further column made a documented header invalid

- **Found by:** An independent tester (a model).
- **Symptom:** `Date,Value Date,From,To,Amount` was refused for having two columns of one field.
- **Cause:** All names of a column had the same rank.
- **Fix:** The documented name takes precedence, and the other column is ignored with a note.
- **Test:** `import_files::unknown_column_that_may_change_a_payment_is_refused`.
- **Cost:** None.
