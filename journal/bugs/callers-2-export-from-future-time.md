# callers-2: `export --follow --from-time` printed earlier transfers

- **Found by:** an independent tester (a model).
- **How it showed:** An export that started before its time printed every new transfer.
- **Cause:** The search by time ends at the latest write.
- **Fix:** The command skips transfers until the first one from its time on. `find_op_at_time` cannot name a future op, and refuses a time after both the latest write and the client's clock.
- **Test:** `export_that_follows_from_a_future_time_prints_no_earlier_transfer` and `search_by_time_refuses_a_future_time`.
- **Cost:** None.
