# apps-1: Rust's `trim` removed a later append

- **Found by:** an independent tester (a model).
- **How it showed:** `trim(u64::MAX)` and then `append`, awaited in that order, left the log empty.
- **Cause:** `trim` was an `async fn`, which starts at its first poll, whereas `append` starts at its call. The changes of the retention and the ledger's deletions and history reads had the same form. A deletion by time also began with reads.
- **Fix:** Each submits its first request when it is called. A deletion by time first submits a barrier, which the ledger refuses, checks its time against the state there, and deletes no op from the barrier on.
- **Test:** `trim_and_retention_execute_in_call_order_without_being_polled`, `deletion_executes_before_a_later_write_without_being_awaited`, `deletion_by_time_deletes_no_later_write`, `id_window_is_shortened_before_a_later_write_without_being_awaited`.
- **Cost:** One more entry for each deletion by time. A trim or a deletion by op whose future is never polled now executes.
