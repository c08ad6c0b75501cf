# A new optional request field stops the old replicas

- **Found by:** an independent tester (a model).
- **Symptom:** Only the primary was upgraded, and one request set a new field. Both old replicas stopped at that op.
- **Cause:** Only the primary's types decided whether a request was admitted.
- **Fix:** The primary [asks one replica of each other binary](../peer-validation.md) first.
- **Test:** The tests in `crates/vsrlog/tests/cluster/typed.rs` that call `check_rolling_upgrade`.
