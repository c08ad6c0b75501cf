# A flattened `HashMap` with a fixed hasher stops every replica

- **Found by:** an independent tester (a model).
- **Symptom:** The verification of a checkpoint failed, although `a31b98e` had saved the same state.
- **Cause:** `flatten` hides the type of the map, and a fixed hasher gives the same new order in every decoding.
- **Fix:** Partial. Merged entries whose keys are strings or unsigned integers may change from one unsorted order to another. A checkpoint of the second format, whose writer ignored order, is restored in the order of its type, unless that is a `BTreeSet`.
- **Test:** `flattened_map_in_a_state_may_be_rehashed_but_not_sorted` in `crates/vsrlog-core/tests/typed.rs`, and `second_format_is_restored_in_the_order_of_its_type` in `checkpoint/section.rs`. `pairs_of_a_hash_map_with_a_fixed_hasher_are_checkpointed` is expected to fail.
- **Cost and limits:** A new checkpoint is still refused if the order changes in such a map that is written as pairs, has other keys, or is small and sorted by chance. The pairs make the same calls as a `Vec` that is read through that map, so only `PartialEq` could tell them apart. A flattened queue that is read through a hashed map, or sorted by anything but its keys, is not detected. Neither is a sorting `Deserialize` in a checkpoint of the second format.
