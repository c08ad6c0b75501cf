# backup-18: a deletion at the restored op removed its balances

- **Found by:** an independent tester (a model).
- **How it showed:** On a ledger restored to op N, `balance --at-op N` failed with `Trimmed` after `delete-history --before-op N+1`.
- **Cause:** The client moved the bound to the upper end of the ops that the restore skips.
- **Fix:** The ledger uses the lower end, whichever of the two it is given.
- **Test:** `ops_of_the_lost_history_fail_and_kept_ones_have_their_answers`.
- **Cost:** None.
