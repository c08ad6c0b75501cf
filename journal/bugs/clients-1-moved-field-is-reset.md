# A moved field is reset to its default

- **Found by:** an independent tester (a model).
- **Symptom:** A field of an internally tagged enum moved into a nested struct with a default, and restored as 0.
- **Cause:** The check counted each name in the whole value, without its path.
- **Fix:** `value/comparison.rs` requires each stored value at the same path in the new encoding of the decoded value. Replies are checked too.
- **Test:** `moved_field_is_refused` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** Every decoding is followed by an encoding, and by the comparison if the bytes differ. This was not timed. A `Deserialize` can no longer migrate a value to another shape.
