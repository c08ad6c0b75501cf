# break-time-2: a future time counts as final after a reset

- **Found by:** an independent tester (a model).
- **Symptom:** After `reset-time` and before the next write, `trial-balance --at-time` printed 100 for a future time, and later 127. Two transfers
  were in neither adjacent statement.
- **Cause:** `search_time` trusts the timestamps from before the reset, which the ledger records only at its next write.
- **Fix:** None yet.
- **Test:** The reproduction `break-time-2`, `holds/future_time_is_final_after_reset.py`.
