# break6-keys-1: `force-new-cluster` does not count a voter that has missed five epochs

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** A voter was down for two `member replace` commands, and the logs were trimmed. The command then needed `--accept-loss-after-op`.
- **Cause:** Since the fix of break3-keys-1b, a directory counts only if its id cannot have been reused meanwhile.
- **Not fixed, because:** Nothing on the disks excludes that reuse. The earlier bug lost data without a warning, so its fix stays.
- **Test:** The reproduction `break6-keys-1`, which is expected to fail.
