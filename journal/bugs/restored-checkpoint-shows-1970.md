# `backup list` showed the year 1970

- **Found by:** An independent tester (a model).
- **Symptom:** The first checkpoint of a cluster that was restored from op 0 had that time.
- **Cause:** The initial state has no time, and was recognized by its op, which a restore raises.
- **Fix:** An entry without a time is shown without one.
- **Test:** `list_shows_no_time_for_a_restored_initial_state`.
- **Cost:** None.
