# A NaN disables the round-trip check of a request

- **Found by:** an independent tester (a model).
- **Symptom:** `Dollars(5)` of an `untagged` enum executed as `Cents(5)`, if another field of the request was a NaN. `write_value` lost a skipped field without any NaN.
- **Cause:** A value with a NaN equals no value, so the check fell back to what a `Serializer` observes. `write_value` had only that check.
- **Fix:** `encode_input` refuses a value that does not equal itself. `write_value` and `capture_value` require `PartialEq`, and use it in every format.
- **Rejected:** An `Eq` bound excludes every float. Refusing a state with a NaN stops all replicas after one `0.0 / 0.0`, and refusing such an answer makes that state unreadable.
- **Test:** `input_with_a_nan_is_refused` and `difference_that_no_serializer_observes_is_refused` in `crates/vsrlog-core/tests/typed.rs`.
- **Limits:** A state or a reply with a NaN keeps the weaker check. A correct and a wrong decoding then give the same results from `Serialize` and from `PartialEq`, so no check can accept only the first.
  The sizes of a struct and of its serialized fields could reveal a skipped one, but not whether it is a cache, so a refusal would stop correct programs. Each replica logs one warning instead. [Further options](../values-with-a-nan.md).
