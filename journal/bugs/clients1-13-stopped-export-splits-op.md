# clients1-13: a stopped export splits an op

- **Found by:** an independent tester (a model).
- **Symptom:** `export --follow` got SIGTERM while its pipe was full. Its output ended within a line, after 325 of an op's 8,000 lines.
- **Cause:** `commands/export.rs` does not handle stop signals, so the process ends within `write_all`.
- **Fix:** None yet. The tester's suggestion: This is usual for a Unix tool, so the manual could state it.
- **Test:** The reproduction `clients1-13`, `writer/stopped_export_splits_op.py`.
