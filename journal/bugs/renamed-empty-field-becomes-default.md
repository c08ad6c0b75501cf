# A renamed empty field becomes its default

- **Symptom:** A release renamed a field `is_enabled` whose default `true` is omitted by `skip_serializing_if`. Every stored `false` became `true`.
- **Cause:** A restore dropped the unknown field because it was empty, and the omitted default left the digest unchanged.
- **Fix:** As for a reply, an unknown field is dropped only if the value has every field of the type.
- **Test:** `value::digest::tests::renamed_empty_field_does_not_become_an_omitted_default`.
