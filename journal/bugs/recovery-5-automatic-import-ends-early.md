# The automatic import missed a checkpoint that 0.1.0 had not finished

- **Found by:** An independent tester (a model).
- **Symptom:** The replica logged success, and half of the transfers lost their timestamps.
- **Cause:** That of operator-2, and the import runs once per boot.
- **Fix:** See [operator-2](operator-2-import-skips-unfinished-checkpoint.md). One run now covers every op.
- **Test:** `first_format::log_is_required_until_a_checkpoint_has_its_import_or_deletion`.
- **Cost:** None beyond that.
