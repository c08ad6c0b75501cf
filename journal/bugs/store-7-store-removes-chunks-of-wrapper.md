# store-7: a checkpoint of the embedded store removed a wrapper's chunks

- **Found by:** an independent tester (a model).
- **Symptom:** A wrapper wrote a setting only after a change. After the next checkpoint and a restart, the confirmed value was gone.
- **Cause:** The store removed every chunk of the previous checkpoint before it wrote its own.
- **Fix:** It removes only the keys of its index and its changes. It also reserves its keys in the writer, so that a wrapper's chunk under one of them fails the checkpoint
  instead of being overwritten, or damaging the index.
- **Test:** `later_checkpoints_keep_the_chunks_of_a_wrapper`, `chunk_of_a_wrapper_under_a_key_of_the_store_fails_the_checkpoint`, and the reproduction `store-7`.
- **Cost:** The checkpoints of a wrapper that met this bug differ from those of release 0.2.0, so in a rolling upgrade the first upgraded replica stops as diverged.
  An independent tester (a model) found that (break-restore-4). The changelog has the upgrade step. A new format of the log could gate the change, but 0.2.0 cannot
  join a view that has one.
