# `--allow-history-loss` omitted a segment that an earlier checkpoint could recompute

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** `restore` and `force-new-cluster` lost history with the option that they kept without it.
- **Cause:** The attempt with the latest checkpoint succeeded by omitting the segment, so no earlier one was tried.
- **Fix:** A first attempt omits no segment.
- **Test:** `restore_with_allowed_loss_recomputes_a_segment_from_an_earlier_checkpoint`. No test covers `force-new-cluster`.
- **Cost:** If that attempt fails, the copy is repeated.
- **Not covered:** Another segment that is lost for good; see `caveats-12-allowed-loss-omits-recomputable-segment.md`.
