# Typed states without a majority answered reads with different values

- **Found by:** A test with three builds of one service (a model).
- **Symptom:** Linearizable reads returned 100, 99 and 98, with only a warning.
- **Cause:** Differing checkpoints without a majority were always taken for a difference in encoding.
- **Fix:** A [digest that no encoding affects](../typed-state-disputes.md) starts a dispute, which refuses reads.
- **Test:** `typed_divergence::` in the `cluster` target.
