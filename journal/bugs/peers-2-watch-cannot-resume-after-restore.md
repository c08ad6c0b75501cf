# A watch could not resume where a restored cluster continues

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** At the op that `LostHistory` named, a watch got `LostHistory` again. The first op of a formed cluster had the same defect.
- **Cause:** A watch sends the op before its position as `min_op`, so that the replica answers at once. That was the last op of the gap.
- **Fix:** If the error names the watch's own op as the next one, the watch repeats the read with that op.
- **Test:** `watch_resumes_at_the_op_that_lost_history_names`.
- **Cost:** One round trip for such a watch.
