# blocks-1: consecutive `data_damaged` refusals replace the primary (open)

- **Found by:** an independent tester (a model), in the fix of [ledger-11](ledger-11-lost-block-stops-commits.md).
- **Symptom:** Three clients each repeated one id of a lost block, and the view changed four times. With ten clients, a new id waited 11 s.
  With three clients and an unmounted archive it waited 10 s. Before that fix, all replies stopped.
- **Cause:** `validate_new_requests` waits 1 s on the apply thread for each request, also if the segment is known to be lost. The committed
  refusal waits behind the next check, so the primary counts as lagging, and its successor repeats the check. A client also ignores the refusal of a
  `prefetch_transfers` step, so one batch of old ids causes refusals for half of its timeout.
- **Fix:** No fix was attempted.
- **Test:** `known-issues/ledger/consecutive_refusals_replace_primary.py` is expected to fail.
