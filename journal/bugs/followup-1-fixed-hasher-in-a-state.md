# A flattened `HashMap` with a fixed hasher stops every replica

- **Found by:** an independent tester (a model).
- **Symptom:** The verification of a checkpoint failed, although `a31b98e` had saved the same state.
- **Cause:** `flatten` hides the type of the map, and a fixed hasher gives the same new order in every decoding.
- **Fix:** Partial. In a state, merged entries with string keys may change from one unsorted order to another. Ignoring their order altogether, as in a message, would let a `Deserialize` sort a flattened queue.
- **Test:** `flattened_map_in_a_state_may_be_rehashed_but_not_sorted` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** Still refused if its order changes: such a map that is written as pairs (also in an older checkpoint), has other keys than strings, or is small and sorted by chance. A flattened queue that is read through a hashed map, or sorted by anything but the text of its keys, is not detected.
