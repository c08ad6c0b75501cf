# balances-3: pinned future ids keep the local history above its budget (open)

- **Found by:** an independent tester (a model). The fix of [A11](A11-archived-future-ids-close-their-time.md) caused it.
- **How it shows:** With 26,000 invalid transfers that wrong clocks decided 10 days ahead and a budget of 8 MiB, the local history grows to 80 MiB.
- **Cause:** `compute_max_copied_count` assumes 40 bytes per id, and an invalid one takes up to 100. A copy above 1 MiB waits until it releases 64 times its size,
  so the excess is at most 160 MiB, or 2.5 times a budget above 64 MiB.
- **Fix:** None. Dividing by 100 would refuse current ids from 10,486 future ids on, which is worse, and larger copies may not fit in the reserve of a small disk.
- **Test:** `local_history_keeps_its_budget_after_invalid_future_transfers` is expected to fail.
