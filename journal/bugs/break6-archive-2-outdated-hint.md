# break6-archive-2: an outdated report of the archive hides that of the primary

- **Found by:** an independent tester (a model).
- **Symptom:** The marker got a new id while one replica could not reach the archive. On the idle cluster, a healthy backup then counted nothing as archived, and `member remove` was refused.
- **Cause:** Only the highest report is checked, and a tie went to the replica that still described the earlier store.
- **Fix:** A tie goes to the primary.
- **Test:** The reproduction `break6-archive-2`.
- **Cost:** None.
