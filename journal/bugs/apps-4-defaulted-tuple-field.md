# An added tuple field with a default stops the replicas (open)

- **Found by:** an independent tester (a model).
- **Symptom:** An upgraded replica stopped with "a tuple of 3 fields has only 2". Nothing was lost.
- **Cause:** The decoder refuses a short tuple.
- **Fix:** None. The decoder sees only positions, so accepting an appended field would also accept an inserted one, and silently shift the stored values. The manual now limits the compatible change to named fields.
- **Test:** `appended_tuple_field_with_a_default_is_accepted` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** Open, so the test is expected to fail. A new variant avoids it.
