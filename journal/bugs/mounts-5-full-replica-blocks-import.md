# The import could not read the log of a lagging replica whose disk was full

- **Found by:** An independent tester (a model).
- **Symptom:** `import-log` failed every time, and only the import would have freed the space.
- **Cause:** A replica that needed a state transfer served its old log only after the reset, which needs space.
- **Fix:** While its log is required and cannot be continued, it serves the committed entries, and reports the ops up to its peers' logs as trimmed.
- **Test:** `required_log::replica_serves_its_required_log_while_its_state_transfer_lacks_space`.
- **Cost:** None.
