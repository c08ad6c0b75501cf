# An acknowledged position came back with another record

- **Found by:** an independent tester (a model).
- **Symptom:** A forced cluster served a deposed primary's suffix at acknowledged ops.
- **Cause:** The highest commit number of any directory was applied to a divergent log.
- **Fix:** An op counts as committed only if a directory that records it so has the selected chain's entry there.
- **Test:** `commit_of_a_divergent_log_does_not_confirm_the_selected_suffix`.
- **Cost:** None.
