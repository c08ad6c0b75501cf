# history-3: a failed deletion claimed to have no effect

- **Found by:** an independent tester (a model).
- **How it showed:** After a loss of the quorum between its two writes, `delete_history` reported `NotExecuted`, and the transfers were deleted.
- **Cause:** The errors of the later steps were returned unchanged.
- **Fix:** They become `UnfinishedDeletion`, which is `Executed`. The command also names the deletion if `--shorten-id-window` fails.
- **Test:** `deletion_that_fails_after_its_first_write_is_reported_as_executed`.
- **Elsewhere:** By reading, the second deletion of `delete_before_time`, during a blocked import, had the same mistake. It now uses the same conversion, and has no test of its own.
- **Cost:** A new variant of `LedgerError`.
