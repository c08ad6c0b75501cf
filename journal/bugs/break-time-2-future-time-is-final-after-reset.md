# break-time-2: a future time counts as closed after `reset-time`

- **Found by:** an independent tester (a model).
- **Symptom:** After a reset and before the next write, `trial-balance --at-time T` printed 100, and later 127.
- **Cause:** The client took the timestamp of the ledger's latest write as proof that log time had passed T. The ledger learns of a reset only at its
  next write.
- **Fix:** That proof counts only if no entry follows the write. Otherwise the client confirms the time in the status of a replica that has committed
  the op of its search.
- **Rejected:** Recording the reset in the ledger at once, which changes `apply`, and does not help a cluster that is being upgraded.
- **Test:** `time_after_a_reset_is_in_the_future_although_the_latest_write_is_later`, and the reproduction `break-time-2`.
- **Cost:** A status query and a second search if the last applied entry is no write, as on an idle ledger.
