# A replica of a forced cluster discards its required log at a state transfer (open)

- **Found by:** An independent tester (a model).
- **Symptom:** Before `import-log`, two replicas got new disks, and then the third lagged. The transfers of its current log lost their timestamps.
- **Cause:** A replica preserves one log, and the earlier log of a forced cluster already occupies that slot.
- **Fix:** None, and none was attempted. Storage, the status and the import would have to handle several preserved logs.
- **Test:** `required_log::replica_with_a_preserved_log_keeps_its_current_log_through_a_state_transfer` is expected to fail.
