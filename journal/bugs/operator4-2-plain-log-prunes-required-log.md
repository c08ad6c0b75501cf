# `vsrlog backup prune` deleted the required log of a ledger's backup

- **Found by:** An independent tester (a model).
- **Symptom:** After a restore and `import-log`, 26 of 30 transfers had no timestamp.
- **Cause:** A backup of 0.1.0 names no state machine, so `vsrlog` accepts it. The plain log reported no required op for any checkpoint.
- **Fix:** For a checkpoint with chunks that it cannot restore, the plain log requires the whole log, like a caller that names no state machine.
  That also covers `backup create`, `restore` and `force-new-cluster`.
- **Test:** `pending_import::plain_log_prunes_and_restores_a_ledger_of_the_first_release_with_its_required_log`.
- **Cost:** Those commands read the value of a plain log's checkpoint once more.
