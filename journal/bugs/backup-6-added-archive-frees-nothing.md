# backup-6: adding an archive did not end a ledger's full disks

- **Found by:** an independent tester (a model).
- **Symptom:** the whole history was archived, nothing was freed, and nothing committed.
- **Cause:** only a batch applied the budget to the id window, and full disks admit none.
- **Fix:** the new `StateMachine::prepare_capture` passes the budget and the time before each capture, and the ledger
  shortens a window that exceeds the budget.
- **Tests:** `checkpoint_applies_a_new_budget_without_a_batch`, `added_archive_frees_full_disks`.
- **Cost:** a wrapper of `Ledger` must forward the method to get the fix. Format 4 selects the new rule, so earlier entries
  replay with their results and checkpoints.
