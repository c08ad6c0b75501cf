# An old client reads the default of a moved field

- **Found by:** an independent tester (a model), before the change was released.
- **Symptom:** A new release moved `limit` of an answer out of a nested struct. An old client got `None` instead of `Some(500)`, and no error.
- **Cause:** A client ignores an unknown field only if none of its own is absent. One with `skip_serializing_if` counted only in the struct that had the unknown field.
- **Fix:** It counts anywhere in the value, as other absent fields do.
- **Test:** `client_ignores_a_new_field_unless_it_may_replace_an_own_one` in `crates/vsrlog-core/tests/typed.rs`.
