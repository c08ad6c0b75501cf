# `verify` reported a staged segment as damaged

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** A replica that stopped right after a state transfer could fail `verify`.
- **Cause:** `verify` read only the final file, while the replica also reads the staged one.
- **Fix:** It reads as the replica does.
- **Test:** `verify::staged_segment_of_the_saved_checkpoint_is_no_damage`.
- **Cost:** It holds one segment in memory.
