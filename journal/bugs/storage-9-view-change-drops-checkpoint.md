# storage-9: a view change dropped the checkpoint that `trim` had requested

- **Found by:** an independent tester (a model).
- **Symptom:** after a `trim` during a checkpoint and a `handover`, an idle cluster kept the trimmed history.
- **Cause:** the request was a flag in the memory of the primary.
- **Fix:** the executor notes whether an operator's request since the last capture frees space. A new primary then takes a
  checkpoint, if there is a history. The note follows from the log, so it also survives a restart of every replica.
- **Test:** `deletion_during_a_checkpoint_frees_its_space_after_a_restart_of_the_primary`.
- **Cost:** one checkpoint after such a view change. Every replica calls `frees_space` for an operator's requests.
