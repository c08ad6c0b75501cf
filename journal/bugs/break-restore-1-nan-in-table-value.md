# break-restore-1: a table's value with a NaN loses data

- **Found by:** an independent tester (a model).
- **Symptom:** A value of a `Table` had a NaN and a field with `serde(skip)`, or an `untagged` enum. 500 confirmed cents read as 0 or 5 on all
  replicas.
- **Cause:** `store/table.rs` encodes with `encode_message`, the weaker check of replies, which does not call `check_coverage`.
- **Fix:** None yet. The tester's suggestion: Apply the check of states to table values.
- **Test:** The reproduction `break-restore-1`, `protocol/nan_in_table_value_loses_data.py`.
