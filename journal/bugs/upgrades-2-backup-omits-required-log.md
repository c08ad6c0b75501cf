# A first backup lacked the log that an import needs

- **Found by:** an independent tester (a model).
- **Symptom:** A restored ledger exported none of the transfers of 0.1.0.
- **Cause:** A first backup started its log at the checkpoint, and `prune` deleted the log before it.
- **Fix:** Both keep that log while `StateMachine::read_last_required_op` requires it.
- **Test:** `backup_prune_and_restore_keep_the_ops_that_the_state_machine_requires`.
- **Cost:** Larger backups until the import. A backup fails if the replica has a damaged entry in that log.
