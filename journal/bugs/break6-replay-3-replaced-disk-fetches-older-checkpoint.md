# break6-replay-3: a replaced disk fetches an older checkpoint, and an upgrade then waits

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** Of three voters, one lagged, one had a replaced disk, and the last checkpoint of the third was unconfirmed. After a crash of all, a compatible build never became ready. The previous build starts.
- **Cause:** A transfer now prefers a confirmed checkpoint. Both replicas then write an intermediate one whose digest nobody has, as in break-final-4b.
- **Not fixed, because:** It needs a fix of break-final-4b. The preference has replaced a wrong answer by a wait, so it stays.
- **Test:** The reproduction `break6-replay-3`, which is expected to fail.
