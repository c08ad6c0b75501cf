# clients3x-5: a resumed export fails after its last op is deleted

- **Found by:** an independent tester (a model).
- **Symptom:** The consumer had all transfers of that op, resumed at the last one, and got `Trimmed`.
- **Cause:** Nothing shows that this transfer was the last of a deleted op.
- **Fix:** None. Continuing could skip transfers. A Rust consumer can state that with `skip_consumed_op`, and any consumer can start at the next op.
- **Test:** The reproduction `clients3x-5`, which is expected to fail.
