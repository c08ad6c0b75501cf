# The import skipped the ops of a checkpoint that 0.1.0 had not finished

- **Found by:** An independent tester (a model).
- **Symptom:** `import-log` succeeded, and the transfers of that checkpoint lost their timestamps.
- **Cause:** The replay writes that checkpoint in the first format. Until it ended, the status named the previous one as the end of the import.
- **Fix:** The end is final only once there is a checkpoint in the current format. The import requests one, waits for it, and reads only from replicas that have passed its entry.
- **Test:** `first_format::log_is_required_until_a_checkpoint_has_its_import_or_deletion`.
- **Cost:** An import takes up to two checkpoints. `ImportStatus` has two more fields.
