# A negative decimal zero stops every replica (open)

- **Found by:** an independent tester (a model).
- **Symptom:** A state with the decimal `-0.00` failed its checkpoint.
- **Cause:** `rust_decimal` writes the sign of a zero, and drops it in a decoding.
- **Failed attempt:** Storing the zero without its sign [changed the state at a restart](state-2-negative-zero-changes-at-restore.md), and is undone. No encoding restores the sign, because the type's `Deserialize` drops it.
- **Why no fix is possible:** A restored replica has no sign, and `apply_request` can observe one. So the running replicas must either lose it too, or stop. Continuing from the decoded state at each
  checkpoint would keep them equal, but would change confirmed state without a request, also for any other data that a `Deserialize` drops and a `PartialEq` ignores.
- **Test:** `negative_decimal_zero_is_checkpointed` in `crates/vsrlog-core/tests/typed_replicas.rs` is expected to fail.
- **Remedy:** The log stays complete. Remove the sign of a zero in `apply_request`, and start again.
