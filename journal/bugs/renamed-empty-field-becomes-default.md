# A renamed empty field becomes its default

- **Symptom:** A release renamed a field `is_enabled` whose default `true` is omitted by `skip_serializing_if`. Every stored `false` became `true`.
- **Cause:** A restore dropped the unknown field because it was empty, and the omitted default left the digest unchanged.
- **Fix:** A restore [drops no field](downgrade-resets-empty-field.md).
- **Test:** `unknown_field_is_refused_even_if_it_is_zero`.
