# After a disk replacement, a restore replayed with the wrong executable

- **Found by:** an independent tester (a model).
- **Symptom:** Build B served a balance of 360 instead of 400 after a restore to an op of build A, which itself was refused.
- **Cause:** A replica that started without data recorded its executable for all ops, although it had fetched a checkpoint. `force-new-cluster` likewise credited each directory's executable with the whole merged log.
- **Fix:** The record starts at the fetched checkpoint, and ends at the directory's own last op.
- **Test:** `replay::executable_is_not_recorded_for_the_ops_of_a_fetched_checkpoint`.
- **Cost and limits:** Records that 0.2.0 wrote stay wrong, because a start at op 0 is also that of a cluster's first executable.
