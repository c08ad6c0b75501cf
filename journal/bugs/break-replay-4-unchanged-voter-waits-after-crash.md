# break-replay-4: an unchanged voter waits after a crash during an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** After a crash of three voters, one started with an unchanged executable, one with a changed one, and one stayed down. The changed one
  exited, so the quorum was lost. Release 0.2.0 passes.
- **Cause:** `has_unchanged_majority` is false for these voters. That may be the cost of the fix of break-replay-5.
- **Fix:** None yet.
- **Test:** The reproduction `break-replay-4`, `caveats/unchanged_voter_waits_after_crash.py`.
