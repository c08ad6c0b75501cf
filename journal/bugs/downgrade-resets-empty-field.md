# A downgrade resets an empty field

- **Symptom:** After a downgrade and another upgrade, a stored `false` had become the field's default `true`.
- **Cause:** A restore dropped each unknown field that was empty. A binary that lacks a field cannot know its default.
- **Fix:** A restore refuses every unknown field, as `da86d9a9` did. A downgrade needs `skip_serializing_if` on the new field, or an empty directory and peers with the old type.
- **Test:** `unknown_field_is_refused_even_if_it_is_zero`, and `reproductions/protocol/added_field_in_upgrade.py`.
