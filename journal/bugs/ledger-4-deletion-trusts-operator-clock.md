# ledger-4: the operator's wrong clock deleted the whole history

- **Found by:** an independent tester (a model).
- **How it showed:** A machine whose clock was a year ahead passed its own "90 days ago", and every transfer was deleted.
- **Cause:** The client compared the time only with the clock from which it was computed.
- **Fix:** The request carries the time, and the ledger refuses one after the timestamp of its entry, with `future_time`.
- **Test:** `deletion_after_log_time_is_refused_although_the_operator_clock_is_ahead`.
- **Cost:** `Refusal` has a new variant.
