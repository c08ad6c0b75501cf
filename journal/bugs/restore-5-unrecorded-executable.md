# A restore asked for a binary that cannot start

- **Found by:** an independent tester (a model).
- **Symptom:** A ledger was upgraded, backed up, and restored to an op of the earlier release. `restore` said nothing, and the replicas asked for the binary that executed the op, which cannot open their format.
- **Cause:** Ops outside every recorded range got the error for another executable.
- **Fix:** `restore` warns, and the replica says that no binary is recorded, and names the consent. The ledger has verified logic, and starts without it.
- **Test:** The reproduction `restore-5`, and the restores of the ledger's fixtures of release 0.2.0, which now run without consent.
- **Cost and limits:** A backup without any record, as from before 0.2.0, still causes only a warning.
- **Rejected:** Requiring the consent for such a backup too. Five tests showed that it also refuses the data of 0.1.0 and of a state machine with fixed logic, which record no executable.
