# One lost segment made a restore omit a recomputable one too

- **Found by:** The journal had recorded it, and an independent tester (a model) reproduced it.
- **Symptom:** `restore --allow-history-loss` lacked 20,000 records that the backups' log contained.
- **Cause:** If no checkpoint was whole, the second attempt used the latest one.
- **Fix:** `restore` and `force-new-cluster` find the damaged segments, and try the checkpoints that have the fewest of them first. A ledger's replay
  can need a lost segment, which only running it would show, so `--omit-recomputable-segments` selects the latest checkpoint as before.
- **Test:** `restore_recomputes_a_segment_although_an_earlier_one_is_lost`. `force-new-cluster` shares the code, and has no test of it.
- **Cost:** One more read of the history, only if a restore must omit something and has several checkpoints.
