# progress-2: a transient read error causes `data_damaged`

- **Found by:** an independent tester (a model).
- **Symptom:** The reads of a sole replica failed for 0.7 s. After 0.2 s it refused a retry whose data was intact.
- **Cause:** The evidence of a loss came only from the other members, of which it has none.
- **Fix:** The first refusal also needs checks that have failed for 1 s.
- **Test:** `sole_member_refuses_no_request_for_a_transient_read_error`.

## Longer read errors

- **Symptom:** Read errors of over 1 s on every member still gave `data_damaged` for intact data.
- **Fix:** The history's files record each block whose last read has failed, and a flag in the heartbeat reports that. No loss is
  [confirmed](core1-3-history-of-paused-replica-reported-as-lost.md) while any member has such a block. A request is refused only for a confirmed loss.
- **Rejected:** A longer wait only moves the limit. A peer that stays silent after a read error would block transfers too.
- **Tests:** `read_error_of_any_member_confirms_no_loss`, `sole_member_refuses_no_request_for_a_longer_transient_read_error`.
- **Cost:** A bad sector gives the same `EIO` as a passing fault. If it covers the last copy, its readers time out until the segment is replaced or deleted.
  A request that needs a lost chunk outside the history now waits instead of being refused. Release 0.2.0 never sets the flag.
