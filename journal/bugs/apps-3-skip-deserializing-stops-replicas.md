# A field with `skip_deserializing` stops the replicas

- **Found by:** an independent tester (a model).
- **Symptom:** The first checkpoint failed, although the field had its default and the state would have been restored exactly.
- **Cause:** The decoder let a type ignore only strings.
- **Fix:** A type may ignore any value, and the comparison requires that it writes the same value again. An ignored field no longer passes because `skip_serializing_if` omits it.
- **Test:** `field_that_is_only_serialized_is_accepted_with_its_default` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** An unknown field is refused after the whole value has been decoded, and with another message.
