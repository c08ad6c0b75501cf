# A `Cow::Borrowed` reply is an error

- **Found by:** an independent tester (a model).
- **Symptom:** The request executed, and its reply was replaced with an error.
- **Cause:** The fix of `A15` compared the discriminants of every outermost enum.
- **Fix:** They are compared only if decoding has buffered a value, as an `untagged` enum does, and never for a `Cow`.
- **Test:** `borrowed_cow_is_encoded` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** None.
