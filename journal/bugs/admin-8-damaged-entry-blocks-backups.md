# A damaged entry before the checkpoint blocked further backups

- **Found by:** an independent tester (a model).
- **Symptom:** On a single replica with one flipped bit in its retained log, every `backup create` failed.
- **Cause:** A backup always continued the previous one if the log was retained.
- **Fix:** It copies up to the damage, continues at the checkpoint, and names the gap.
- **Test:** `damaged_entry_before_the_checkpoint_adds_a_gap`.
- **Cost:** The gap stays, even if another replica has those entries.
