# A forced cluster lacked the transfers that only the log had

- **Found by:** an independent tester (a model).
- **Symptom:** `force-new-cluster` before `import-log` kept 0 of 40,000 old transfers.
- **Cause:** Only the log after the checkpoint was carried over.
- **Fix:** The retained log is renumbered and written before the checkpoint, and nothing is trimmed until the state machine allows it. The last required op is converted to a stored op.
- **Test:** `new_clusters_retain_the_log_before_the_checkpoint`, `new_cluster_without_log_retention_keeps_the_ops_that_its_state_machine_requires`.
- **Cost:** Each new directory also gets the retained log.
