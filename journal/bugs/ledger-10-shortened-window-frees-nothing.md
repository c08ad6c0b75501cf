# ledger-10, callers-18: `--shorten-id-window` freed nothing

- **Found by:** an independent tester (a model).
- **Symptom:** one recent transfer kept up to 337 s of deleted ones. After a `reset-time`, the window did not move at all.
- **Cause:** ops were released in intervals of 1/256 of the unshortened window. The window shortened only while it counted
  records, and it does not count ids that a reset returns to it.
- **Fix:** an interval spans at most 1/16 of its age, and the start moves to exactly 10 s ago.
- **Tests:** `recent_transfer_does_not_keep_those_before_the_shortened_window`,
  `window_is_shortened_past_ids_that_a_reset_has_returned_to_it`.
- **Cost:** a few hundred more intervals in a checkpoint. Format 4 selects the new rule, so earlier entries replay with their
  results and checkpoints.
