# break2-sessions-2: a Python export reports a deletion of ops that it has passed

- **Found by:** an independent tester (a model).
- **Symptom:** After an interrupt, every call raised `TrimmedError`. The fix of clients1-9 caused this.
- **Cause:** The export restarted at its public position, which no longer passes ops without transfers.
- **Fix:** It remembers the op that it has reached separately, and restarts there.
- **Test:** The reproductions `break2-sessions-2` and `clients1-9`.
- **Cost:** None.
