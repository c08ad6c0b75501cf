# runbook-9: deletions of `a31b98e` gave wrong errors for an export by time

- **Found by:** an independent tester (a model).
- **How it showed:** An export from the time of the first kept transfer failed with `Trimmed`. After a restore, one from a deleted time failed with `LostHistory`.
- **Cause:** Such a deletion stores the first kept timestamp as its bound. And the search returned the op before the first kept one, which a restore can have skipped.
- **Fix:** The bound comes from the last deleted record while that is resident, and the next deletion, such as `--before-op 1`, stores it. A search for a deleted time returns op 1.
- **Tests:** `search_by_time_finds_the_first_transfer_that_a_legacy_cut_has_kept`, `search_for_a_deleted_time_returns_no_op_that_a_restore_has_skipped`.
- **Limit:** If the record was freed before that, its timestamp is gone. It can have equalled the first kept one, so `Trimmed` stays the only safe answer.
