# progress-2: a transient read error causes `data_damaged`

- **Found by:** an independent tester (a model).
- **Symptom:** The reads of a sole replica failed for 0.7 s. After 0.2 s it refused a retry whose data was intact.
- **Cause:** The evidence of a loss came only from the other members, of which it has none.
- **Fix:** The first refusal also needs checks that have failed for 1 s. Longer read errors on every member still cause one.
- **Test:** `sole_member_refuses_no_request_for_a_transient_read_error`.

## Longer read errors

This is still open, and `sole_member_refuses_no_request_for_a_longer_transient_read_error` expects the failure. Nothing is lost: the refused request has no effect, and its retry succeeds once the reads do.

- A longer wait only moves the limit, and holds every session that needs a block which is really lost for that long.
- Never refusing after a read error leaves such a session waiting forever, because a bad sector gives the same `EIO` as a passing fault.
- An outage of the whole device can be told from a bad sector by writing a block and reading it back, as the repair of the log does. That needs a second kind of unavailable chunk
  in the stores and in the peers' answers, and is not built.
