# A restored log was attached to the checkpoint at op 0

- **Found by:** an independent tester (a model).
- **Symptom:** `force-new-cluster` succeeded, and every new replica stopped.
- **Cause:** Chains were joined by checksum alone. The first entry of a restored log has the parent checksum of op 0.
- **Fix:** The ops must be consecutive too.
- **Test:** `restored_log_does_not_continue_the_initial_checkpoint_of_an_empty_directory`.
- **Cost:** None.
