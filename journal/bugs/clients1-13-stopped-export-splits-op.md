# clients1-13: a stopped export splits an op

- **Found by:** an independent tester (a model).
- **Symptom:** `export --follow` got SIGTERM while its pipe was full. Its output ended within a line, after 325 of an op's 8,000 lines.
- **Cause:** `commands/export.rs` does not handle stop signals, so the process ends within `write_all`.
- **Fix:** At SIGTERM or SIGINT, `export` and `tail --follow` finish the batch that they are writing, and exit with 130. A second signal ends them at once.
- **Cost:** If the reader of the pipe has stalled, one signal does not end the command.
- **Test:** The reproduction `clients1-13`.
