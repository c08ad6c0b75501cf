# A31: `export --from-time` skipped transfers after a reset

- **Found by:** a reader of the documents (a model).
- **How it showed:** It was a documented limit: transfers before a reset were omitted although their timestamps were later.
- **Cause:** That of [ledger-3](ledger-3-deletion-by-time-removes-later-transfers.md).
- **Fix:** The same.
- **Test:** `time_search_omits_no_later_transfer_before_a_reset_of_log_time`, which replaces a test that asserted the omission.
- **Cost:** After a reset, an export can also contain earlier timestamps. It fails for every time up to that of a deleted transfer from the future.
