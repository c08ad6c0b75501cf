# ledger-6: exports and deletions by time failed for kept transfers

- **Found by:** an independent tester (a model).
- **How it showed:** `export --from-time` failed with `Trimmed` although it needed no deleted transfer, and `--before-time` reported a deletion that deleted nothing.
- **Cause:** The bound of the deleted timestamps was that of the first kept transfer, or of any write before a reset.
- **Fix:** The bound is the latest timestamp of a deleted transfer. A deletion searches only kept transfers, and says if it deleted none.
- **Test:** `search_by_time_fails_only_up_to_the_last_deleted_timestamp`, `deletion_says_whether_it_deleted_a_transfer`.
- **Cost:** `delete_history` returns a boolean. The bound of an older deletion stays an estimate, because its records may be freed.
