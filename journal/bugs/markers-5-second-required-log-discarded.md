# A replica of a forced cluster discards its required log at a state transfer (open)

- **Found by:** An independent tester (a model).
- **Symptom:** Before `import-log`, two replicas got new disks, and then the third lagged. The transfers of its current log lost their timestamps.
- **Cause:** A replica preserves one log, and the earlier log of a forced cluster already occupies that slot.
- **Fix:** None, and none was attempted. By reading, each small change is unsafe:
  - Replacing the preserved log discards the earlier log, which may also be the last copy.
  - One log cannot hold both parts, because a gap separates them.
  - Refusing the reset keeps the replica out of the quorum that the import needs.
- **A fix needs:** A list of preserved logs in place of the one `preserved-log` file, which changes the disk format. `preserve_required_log` and `expect_preserved_log` must add
  to that list. Recovery, segment recycling, reads, the status, `verify` and `force-new-cluster` must handle each of its logs, with crash tests for a reset that adds one.
- **Test:** `required_log::replica_with_a_preserved_log_keeps_its_current_log_through_a_state_transfer` is expected to fail.
