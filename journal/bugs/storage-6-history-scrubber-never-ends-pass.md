# The scrubber never returned to old history under load

- **Found by:** An independent tester (a model).
- **Symptom:** Damage in the first segment was not repaired in 120 s.
- **Cause:** A pass over the files, or over the archive, ended only at the moving end of the history.
- **Fix:** Both run from the newest segment to the oldest. Unlike a fixed end, that needs no further stored state to
  survive a restart.
- **Test:** `scrubbers_return_to_old_segments_while_the_history_outgrows_them`.
- **Cost:** None. The stored cursor keeps its encoding.
