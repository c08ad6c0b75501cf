# Seed 534785: a transfer forgot that a segment was lost

- **Found by:** the simulator.
- **Symptom:** a replica alternated for ever between a checkpoint with a lost segment and a diverged one with a damaged
  manifest.
- **Cause:** the failure of the second attempt cleared the number of the lost segment, which the first had recorded.
- **Fix:** the number stays until a transfer completes or finds another lost segment.
- **Tests:** `transfer_omits_a_lost_segment_after_an_attempt_at_an_unavailable_checkpoint`.
- **Cost:** none known.
