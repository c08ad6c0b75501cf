# An added tuple field with a default stops the replicas

- **Found by:** an independent tester (a model).
- **Symptom:** An upgraded replica stopped with "a tuple of 3 fields has only 2". Nothing was lost.
- **Cause:** The decoder refuses a short tuple.
- **Fix:** None. The decoder sees only positions, so accepting an appended field would also accept an inserted one, and silently shift the stored values. The manual now limits the compatible change to named fields.
- **Test:** `added_tuple_field_is_refused` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** The refusal is a documented limit. A new variant avoids it.
