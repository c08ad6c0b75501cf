# operator1-6: `force-new-cluster` reports a read-only store as lost

- **Found by:** an independent tester (a model).
- **Symptom:** For an intact, read-only data directory, the only output was "no data directory has an intact checkpoint; restore a backup".
- **Cause:** `log_reader.rs` only logs the error and counts the chunks as damaged, and the command installs its logger after that read.
- **Fix:** None yet. The tester's suggestion: Install the logger first, and fail on a permission or read-only error.
- **Test:** The reproduction `operator1-6`, `operator/read_only_store_is_reported_as_lost.py`.
