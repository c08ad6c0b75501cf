# A pruned backup kept trimmed records

- **Found by:** an independent tester (a model).
- **Symptom:** A trimmed record was still in a file after `prune --keep 1`.
- **Cause:** The piece of log that spans the first checkpoint was kept whole.
- **Fix:** `prune` replaces it with its entries after the checkpoint.
- **Test:** `prune_removes_trimmed_records`.
- **Cost:** A prune writes up to one piece.
