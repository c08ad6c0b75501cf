# clients2-3: stray quotes hide a row after a quoted comma

- **Found by:** an independent tester (a model).
- **Symptom:** Two ditto marks joined two rows, and the second was not paid, with exit code 0.
- **Cause:** The check split each line at every delimiter, so a line with `"Smith, John"` did not count as a row.
- **Fix:** It also parses each line as CSV.
- **Test:** The reproduction `clients2-3`.
- **Cost:** None.
