# clients-10: Python's `delete_history` executed after later writes

- **Found by:** an independent tester (a model).
- **How it showed:** It was read in the code, as the same mistake as in [`trim`](clients-10-trim-order.md).
- **Cause:** The call began with reads, and submitted its write only when it was awaited.
- **Fix:** A deletion by op is submitted at the first poll, and the ledger checks its op. The records stay on disk until the bound is derived from them, and a second
  write frees them.
- **Test:** `deletion_executes_before_a_later_write_without_being_awaited`.
- **Cost:** Two entries for each deletion by op. If the call is dropped between them, only the next deletion frees the space.
