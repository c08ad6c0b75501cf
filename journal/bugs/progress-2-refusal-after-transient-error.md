# progress-2: a transient read error causes `data_damaged`

- **Found by:** an independent tester (a model).
- **Symptom:** The reads of a sole replica failed for 0.7 s. After 0.2 s it refused a retry whose data was intact.
- **Cause:** The evidence of a loss came only from the other members, of which it has none.
- **Fix:** The first refusal also needs checks that have failed for 1 s. Longer read errors on every member still cause one.
- **Test:** `sole_member_refuses_no_request_for_a_transient_read_error`.
