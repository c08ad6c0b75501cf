# A restore ended subscriptions before the checkpoint

- **Found by:** an independent tester (a model).
- **Symptom:** `Trimmed` for requests that the backup had.
- **Cause:** Only the log after the checkpoint was carried over.
- **Fix:** The retained log is renumbered and written before the checkpoint, and nothing is trimmed until the state machine allows it.
- **Test:** `new_clusters_retain_the_log_before_the_checkpoint`.
- **Cost:** A restore reads up to `log_retention_mib` twice more. A first backup, or a pruned one, still has no log before its checkpoint.
