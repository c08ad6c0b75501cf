# break-time-5: concurrent `limits` commands undo each other before version 2

- **Found by:** an independent tester (a model).
- **Symptom:** Two of three replicas were upgraded, and the third was down. Three concurrent commands exited with 0, and one change was lost.
- **Cause:** While version 2 of the ledger is inactive, `commands/limits.rs` falls back to the unconditional write of clients1-5.
- **Fix:** None yet.
- **Test:** The reproduction `break-time-5`, `holds/concurrent_limits_before_version_2.py`.
