# A flattened `HashMap` with a fixed hasher stops every replica

- **Found by:** an independent tester (a model).
- **Symptom:** The verification of a checkpoint failed, although `a31b98e` had saved the same state.
- **Cause:** `flatten` hides the type of the map, and a fixed hasher gives the same new order in every decoding.
- **Fix:** The type's `PartialEq` decides whether order matters (see `A15`). An equal value whose order a reader would refuse is stored after the tag `UNORDERED`. A checkpoint of the second format, whose writer ignored order, is read as if it had that tag.
- **Test:** `pairs_of_a_hash_map_with_a_fixed_hasher_are_checkpointed` and `small_flattened_map_with_a_fixed_hasher_is_accepted` in `crates/vsrlog-core/tests/typed.rs`, and `second_format_is_restored_in_the_order_of_its_type` in `checkpoint/section.rs`.
- **Cost and limits:** A value that needs the tag is decoded 34 times when it is written. A later change of its type that sorts a list is detected only for a `BTreeSet`. A value with a NaN, or one for `write_value`, keeps the first fix: merged entries may change only from one unsorted order to another, and such pairs are refused.
