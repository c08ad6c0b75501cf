# A NaN let a checkpoint lose data

- **Found by:** an independent tester (a model).
- **Symptom:** A state had the mean of an empty list. After an orderly restart, 500 cents were 0 (`serde(skip)`) or 5 (`untagged`) on all replicas, with only a warning.
- **Cause:** A value with a NaN equals no value, so the checkpoint's check fell back to what a `Serializer` observes.
- **Fix:** That fallback applies only if `value/coverage.rs` proves that the serializer observes everything. Otherwise the checkpoint is refused, the log stays complete, and the error names the type and the remedy.
- **Test:** `state_with_a_nan_is_refused_if_it_may_have_data_that_is_not_serialized` and `state_with_a_nan_is_stored_if_all_of_it_is_serialized` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** A correct state with a NaN stops the replicas if it has padding, an enum variant other than a newtype, or a custom serialization, until its `PartialEq` uses `total_cmp`. A state with a NaN is decoded once more. Replies keep the weaker check, because a logged request must replay with its reply.
- **Rejected:** Treating padding as empty, because a skipped `bool` fits there. See [the other options](../values-with-a-nan.md).
