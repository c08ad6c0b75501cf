# An alias of a skipped field stops a replica

- **Found by:** an independent tester (a model).
- **Symptom:** A stored `None` no longer replayed after its field got a new name, an `alias` and `skip_serializing_if`.
- **Cause:** Aliases were resolved only to names that the decoded value writes.
- **Fix:** The decoder also reads each skipped name at the offset of the alias, and checks whether it selects the same field.
- **Test:** `alias_of_an_omitted_field_is_accepted` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** After a failed comparison, one partial decoding for each pair of an unresolved field and a skipped name of its struct.
