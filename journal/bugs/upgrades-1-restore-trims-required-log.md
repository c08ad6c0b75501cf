# A restore dropped the log that an import needs

- **Found by:** an independent tester (a model).
- **Symptom:** A restored ledger exported none of the transfers of 0.1.0.
- **Cause:** The log before the checkpoint was limited to the retention.
- **Fix:** `StateMachine::read_last_required_op` tells whether a checkpoint requires that log, which is then restored whole.
- **Test:** `backup_prune_and_restore_keep_the_ops_that_the_state_machine_requires`.
- **Cost:** A library caller must name its state machine. A marker in the checkpoint was rejected, because a replay must yield the bytes of earlier binaries. A damaged piece still only shortens the log, with a warning.
