# A damaged piece of log made an intact checkpoint unrestorable

- **Found by:** an independent tester (a model).
- **Symptom:** `restore --to-op` with the checkpoint's op failed, although `verify` named no gap there.
- **Cause:** It read the piece that spans the checkpoint, and needed no entry of it.
- **Fix:** A piece is read only if it has a needed op.
- **Test:** `checkpoint_is_restored_without_the_log_range_that_spans_it`.
- **Cost:** None.
