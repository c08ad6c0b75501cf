# Concurrent `retention` commands reverted a limit

- **Found by:** an independent tester (a model).
- **Symptom:** `--max-mib 1000` and `--max-age 30days` both succeeded, the size limit was 1 MiB again, and records were removed.
- **Cause:** The command read both limits and wrote both back.
- **Fix:** The request `UpdateRetention` changes only the given limits, in the state machine.
- **Test:** `concurrent_retention_commands_keep_both_limits`.
- **Cost:** The plain log has one more request variant.
