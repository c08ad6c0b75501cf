# A replay and its checkpoint waited for each other

- **Found by:** an independent tester (a model).
- **Symptom:** Three overloaded replicas were killed, and restarted with a lower memory limit. They applied nothing for over 70 s.
- **Cause:** The replay had passed a `Checkpoint` entry, and then waited for that checkpoint to free memory. The replay check kept the checkpoint
  unsaved until the replay reached the op of the stored reply checksum. Only `checkpoint_lease_ms` ended that cycle. An unchanged limit allows it too,
  because the limit is tested between batches, and a replay's batches can end at other ops than those of the previous process.
- **Fix:** A checksum that the replay cannot reach no longer delays the save. The checkpoint is still compared with those of running peers, and the
  checksum once it is reached. Exceeding the limit up to that op was rejected: after a large reduction, the kernel would kill every start.
- **What remains:** As after the former timeout, a binary with changed replies has then saved one checkpoint before it stops.
- **Test:** `replay_that_lacks_memory_before_its_checksum_saves_its_checkpoint_without_a_timeout`.
