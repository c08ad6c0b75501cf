# holds-2: the closing balance of a time changed later

- **Found by:** an independent tester (a model).
- **Symptom:** With a client's clock 2 s ahead, `trial-balance --at-time T` printed 100 and later 107. The transfer of 7 was in neither of two consecutive statements.
- **Cause:** The client took its own clock as proof that log time had passed T.
- **Fix:** A search by time is final only if the log has a committed entry from T on. Otherwise `Client::confirm_time_passed` has the primary append one, and the search is
  repeated. All languages share that code. The client's clock only selects whether to wait for up to a second, and whether a statement is meant to be complete.
- **Test:** `time_that_has_passed_only_on_the_callers_clock_is_refused`, `reader_gets_the_totals_of_a_time_after_the_last_entry_of_an_idle_ledger`, and the reproduction `holds-2`.
- **Cost:** For a time after the ledger's latest write: status queries to a quorum, and one entry if the log is idle. That fails on full disks, and with a primary of release 0.2.0.

## Options that were rejected

- A refused write as a barrier needs no new command, but a reader's certificate cannot submit one.
- An entry every second on an idle cluster would cost 86,400 syncs a day for a rare query.
- Refusing every future `to_time` would break a statement for the current month, and a flag on each page would change the C ABI and be easy to overlook.
