# An appended tuple field stops the upgraded replicas

- **Found by:** an independent tester (a model); it was a known issue.
- **Symptom:** After `#[serde(default)]` was appended to a tuple, a replica refused every stored value of it.
- **Cause:** The decoder refused each short tuple, because `skip_serializing_if` on an earlier field shifts the later ones.
- **Fix:** That rule is deleted. The sender's comparison of a value with its own decoding already refuses a shifted one.
- **Test:** `appended_tuple_field_with_a_default_is_accepted` in `crates/vsrlog-core/tests/typed.rs`, and `tuple_that_skipped_a_field_is_an_error`.
- **Limits:** A field that is inserted before one of the same type is not detected if the last field is given a default. That equals an appended field and a swap, and a swap was never detectable.
