# callers-3: a deletion by time made later ops unreadable

- **Found by:** an independent tester (a model).
- **How it showed:** After `--before-time`, exports and past balances from ops after that time failed with `Trimmed`.
- **Cause:** The deletion ended at the next transfer, however much later that was.
- **Fix:** It ends just after the last deleted transfer, unless the next one has exactly the requested time.
- **Test:** `deletion_by_time_keeps_the_ops_between_its_time_and_the_next_transfer`.
- **Cost:** None.
