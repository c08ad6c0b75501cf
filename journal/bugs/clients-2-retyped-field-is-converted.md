# A retyped field changes stored values

- **Found by:** an independent tester (a model).
- **Symptom:** `u64` became `f32` below a tag, an `untagged` integer became a float, and a `Vec` lost its duplicates as a `BTreeSet`.
- **Cause:** Only buffered values were checked, and only their names.
- **Fix:** The comparison of `clients-1` covers values, counts and order.
- **Test:** `converted_number_is_refused` and `collection_that_drops_or_reorders_elements_is_refused` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** The bytes do not tell a `HashSet` from a `Vec`, so its change to a `BTreeSet` is refused too. A `BTreeMap` accepts entries in any order, so that it can replace a `HashMap`.
