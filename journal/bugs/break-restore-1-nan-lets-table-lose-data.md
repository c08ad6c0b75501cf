# break-restore-1: a NaN let the value of a table lose data

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a NaN, 500 confirmed cents in a table's value read as 0 (`serde(skip)`) or 5 (`untagged`), without a fault or a restart.
- **Cause:** `Table::set_value` used the check of replies, which compares a value with a NaN only by its serialization.
- **Fix:** Checkpoints, restores and tables all call `check_verifiable`.
- **Test:** `value_with_a_nan_is_stored_only_if_all_of_it_is_serialized` in `crates/vsrlog-cli/tests/store/values.rs`, and the reproduction.
- **Cost:** One comparison for each write. A correct value with a NaN and padding now stops the replicas at its request, until its `PartialEq` uses `total_cmp`.
- **Rejected:** Undoing the request and replying with an error. A request that release 0.2.0 confirmed would then be dropped in a replay.
