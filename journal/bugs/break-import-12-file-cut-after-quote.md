# break-import-12: a file that is cut off after a quote passes

- **Found by:** an independent tester (a model).
- **Symptom:** A file that ended with `="` in its last reference passed `--control-sum`, and the row was paid with another reference.
- **Cause:** Any final quote counted as the end of the field.
- **Fix:** It counts only if the value has an even number of quotes, and is not the `=` that begins a formula. A quoted value that is cut at its first
  inner quote, such as `"a""b"` at `"a"`, equals a complete file, so only a required line end could show it. That would refuse ordinary files.
- **Test:** `last_line_that_may_be_cut_off_is_refused`, and the reproduction `break-import-12`.
- **Cost:** None.
