# break-restore-8: a state with a NaN loses what a standard type does not serialize

- **Found by:** an independent tester (a model).
- **Symptom:** A state had a NaN and an exhausted `RangeInclusive<u64>` that assigned ids. After an orderly restart, all replicas assigned the last id
  again.
- **Cause:** `value/coverage.rs` accepts every type of `core`, `alloc` and `std` as completely serialized, but serde omits the range's `exhausted`
  flag.
- **Fix:** None yet. The tester's suggestion: Accept only a list of complete types.
- **Test:** The reproduction `break-restore-8`, `protocol/nan_loses_end_of_range.py`.
