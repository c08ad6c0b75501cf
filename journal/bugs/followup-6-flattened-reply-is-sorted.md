# A flattened list in a reply is sorted

- **Found by:** an independent tester (a model).
- **Symptom:** A list that was flattened and read through a `BTreeMap` was sent as b, a and arrived as a, b.
- **Cause:** The fix of `values-7` accepted any order of a merged map in a message.
- **Fix:** A message must equal its decoding (see `A15`). No serializer can tell this list from a flattened `HashMap` of two entries with a fixed hasher.
- **Test:** `flattened_list_that_is_decoded_in_sorted_order_is_not_encoded` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** Those of `A15` and `followup-1`.
