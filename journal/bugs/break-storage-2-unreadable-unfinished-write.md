# break-storage-2: an unreadable unfinished write stops a replica

- **Found by:** an independent tester (a model).
- **Symptom:** A power loss left both blocks of an unacknowledged log write unreadable. Each start exited, also with `--trust-disk`.
- **Cause:** `vsrlog-storage/src/tail.rs` cannot know whether the second block is a sync marker, so it refuses the log.
- **Fix:** None yet. The tester's suggestion: Give the operator an override.
- **Test:** The reproduction `power-7`, `caveats/unreadable_unfinished_write_stops_replica.py`.
