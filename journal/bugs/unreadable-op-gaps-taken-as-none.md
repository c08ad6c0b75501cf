# `read_log` returned stored ops as original ones

- **Found by:** a review of the code (a model).
- **Symptom:** With a damaged checkpoint, the entries of a restored cluster had wrong ops.
- **Cause:** A failure to load the op gaps counted as no gaps.
- **Fix:** The iteration fails with `UnknownOriginalOps`. Verification, and a cluster that was never restored, need no gaps.
- **Test:** `log_reader_fails_if_the_original_ops_are_unknown`.
- **Cost:** `inspect --entries` cannot list such a directory.
