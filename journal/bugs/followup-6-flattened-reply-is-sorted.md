# A flattened list in a reply is sorted

- **Found by:** an independent tester (a model).
- **Symptom:** A list that was flattened and read through a `BTreeMap` was sent as b, a and arrived as a, b.
- **Cause:** The fix of `values-7` accepted any order of a merged map in a message.
- **Fix:** Messages follow the rule of states: merged entries may change only from one unsorted order to another, unless their order is random.
- **Test:** `flattened_list_that_is_decoded_in_sorted_order_is_not_encoded` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** A flattened `HashMap` with a fixed hasher is refused if its order changes and is sorted by chance before or afterwards, as is likely for up to four entries. With two entries it makes exactly the calls of this list, so no serializer can tell them apart. The limits of `followup-1` apply.
