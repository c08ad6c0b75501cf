# A backup of a correct replica restored an outvoted state

- **Found by:** an independent tester (a model).
- **Symptom:** a backup copied a wrong checkpoint before its verdict. The next one, from a correct replica of the idle cluster, succeeded, but a restore gave the wrong state.
- **Cause:** the catalog took only a checkpoint with a higher op.
- **Fix:** the source's checkpoint replaces one at the same op.
- **Test:** `determinism::backup_replaces_another_checkpoint_at_the_same_op`.
- **Still open:** a restore to an op before the latest checkpoint may start from an earlier, wrong one.
