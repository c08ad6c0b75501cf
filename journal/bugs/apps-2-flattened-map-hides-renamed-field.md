# A flattened map hides a renamed field

- **Found by:** an independent tester (a model).
- **Symptom:** After `balance` became `balance_cents` with a default, 500 restored as 0, and the flattened map gained the key `balance`.
- **Cause:** Fields and entries of a merged map had the same encoding, so the comparison found every stored name again.
- **Fix:** The name of such a field has its own tag, and is refused as an entry of a flattened map.
- **Test:** `field_that_becomes_an_entry_of_a_flattened_map_is_refused` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** Format 3 has a new tag. The change is not detected in data that was stored without the tag, or before the struct had a flattened field.
