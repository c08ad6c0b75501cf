# operator1-6: `force-new-cluster` reports a read-only store as lost

- **Found by:** an independent tester (a model).
- **Symptom:** For an intact, read-only data directory, the only output was "no data directory has an intact checkpoint; restore a backup".
- **Cause:** `log_reader.rs` only logs the error and counts the chunks as damaged, and the command installs its logger after that read.
- **Fix:** The command installs its logger first. If no checkpoint is usable, it fails with the store's error, and advises no restore.
- **Rejected:** Failing at the first error of a store, because another directory may supply its pages.
- **Test:** `forced_cluster_names_the_error_of_a_store_that_it_cannot_open`, and the reproduction `operator1-6`.
