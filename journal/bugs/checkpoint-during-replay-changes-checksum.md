# A checkpoint during a replay changed the reply checksum

- **Symptom:** In seed 2135, a replica with unchanged logic stopped after a crash with `ReplayMismatch`.
- **Cause:** The stored checksum includes those that `ViewStart` entries have discarded since the saved checkpoint. The replay saved a later
  checkpoint before it reached the stored op, which dropped one of them from the sum that it compared.
- **Fix:** The replay's sum covers everything since the restore. Only the checksum that is stored next follows the saved checkpoint.
- **Test:** `checkpoint_that_is_saved_during_a_replay_does_not_change_its_checksum`.
