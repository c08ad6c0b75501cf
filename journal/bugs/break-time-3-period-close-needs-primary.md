# break-time-3: closing a period needs a connection to the primary

- **Found by:** an independent tester (a model).
- **Symptom:** A client reached two of three replicas, but not the primary. `statement --to-time` and `trial-balance --at-time` failed on an idle
  ledger, while transfers worked. Release 0.2.0 passes.
- **Cause:** `Client::confirm_time_passed` needs the primary's own status, and sends `MarkTime` only to it. Entry points forward neither.
- **Fix:** None yet.
- **Test:** The reproduction `break-time-3`, `holds/period_close_needs_primary.py`.
