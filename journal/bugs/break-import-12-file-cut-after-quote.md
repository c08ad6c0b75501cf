# break-import-12: a file that is cut off after a quote passes its control sum

- **Found by:** an independent tester (a model).
- **Symptom:** A file ended right after a quote within its last reference, as in `="000123"`. The row was paid with another `unique_reference`, and
  the whole file was then refused.
- **Cause:** `check_unterminated_row` takes any final quote for a closing one.
- **Fix:** None yet.
- **Test:** The reproduction `break-import-12`, `files/file_cut_after_quote_passes_control_sum.py`.
