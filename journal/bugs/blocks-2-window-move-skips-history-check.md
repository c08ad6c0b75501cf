# blocks-2: a batch that moves the id window over its own id skips the check for lost blocks

- **Found by:** an independent tester (a model), in the fix of [ledger-11](ledger-11-lost-block-stops-commits.md).
- **Symptom:** A block was lost on every replica. The first batch after a `reset-time` repeated an id in it, and no later transfer got a reply.
  An id that was stored under clocks 64 s ahead did the same, when it was repeated just after its time had entered the window.
- **Cause:** `warm_records` read only the ids in the window of the last write. `fetch_records` reads those in the window at the entry's timestamp.
- **Fix:** `check_request_data` gets the timestamp of the log's last entry, and the ledger reads each stored id that the window can contain then or at any later time.
  The primary discards its results if log time goes back. Only records in the current window are cached, so the larger read affects no result.
- **Tests:** `check_reads_an_id_to_which_a_reset_of_log_time_returns_the_window`, `check_reads_an_id_that_the_window_reaches_before_its_batch_is_ordered`,
  `check_reads_no_archived_id_after_a_reset_of_log_time`, `request_is_checked_again_after_a_reset_of_log_time`.
- **Cost:** A repeated id above the window is read too. If its block is lost, its batch is refused, where only the client's lookup failed before.
