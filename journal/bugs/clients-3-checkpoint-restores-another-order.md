# A checkpoint restores in another order

- **Found by:** an independent tester (a model).
- **Symptom:** A queue that was read through a `BTreeMap` was sorted on a restarted replica only.
- **Cause:** The fingerprint summed the elements of every collection, for the sake of hashed ones.
- **Fix:** Order counts, except in a type named `HashMap` or `HashSet`. The name alone would refuse a flattened `HashMap`, so a value that differs only in order is decoded up to 32 more times, and passes if its order varies.
- **Test:** `value_that_decodes_in_another_order_is_not_encoded` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** Such a hidden hashed collection disabled the check of order for its whole value, until `followup-5`.
