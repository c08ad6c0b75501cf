# A flattened `HashMap` with a fixed hasher is refused

- **Found by:** an independent tester (a model).
- **Symptom:** The client refused requests, depending on their keys.
- **Cause:** A hashed collection that hides its type was recognized only by a random order.
- **Fix:** In a message, the entries that `flatten` or `tag` merges with fields have no order, like fields.
- **Test:** `buffered_hash_map_with_a_fixed_hasher_is_encoded` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** `followup-6` narrowed this rule. For a state, see `followup-1`. A map with a fixed hasher that is converted to a `Vec` is still refused if its order changes, because it cannot be told from a reordered `Vec`.
