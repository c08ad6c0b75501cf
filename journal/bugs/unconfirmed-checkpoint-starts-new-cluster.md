# An offline backup and a forced cluster took an unconfirmed checkpoint

- **Found by:** the fix of [caveats-1](caveats-1-backup-revives-outvoted-state.md), which left these two commands out.
- **Symptom:** One replica of three computed 93 instead of 100, and all were killed before its peers had saved that checkpoint. A restored offline backup and `force-new-cluster` answered 93, even with all three directories.
- **Cause:** The backup only warned, and `force-new-cluster` took the latest checkpoint of any directory.
- **Fix:** `force-new-cluster` uses a checkpoint only if a directory has recorded its confirmation, or if a quorum of the directories has it. Otherwise it replays from an earlier one, or from op 1, and refuses if it cannot. `backup create --offline` refuses. `--allow-unconfirmed-checkpoint` overrides both.
- **Test:** The reproduction `caveats-1b`.
- **Cost and limits:** After a crash, the offline backup of the replica with the latest checkpoint can fail after 10 s. The ledger is exempt, because its logic is verified.
- **Later fix:** The library at first required the confirmation only on request. `create_backup` and `Survivors` now have the default of the commands
  (`determinism::library_refuses_an_unconfirmed_checkpoint_by_default`).
