# break-restore-6: a forced cluster omits records that the log has

- **Found by:** an independent tester (a model).
- **Symptom:** The only surviving directory had lost a segment, and had the whole log from op 1. After `force-new-cluster --allow-history-loss`, none
  of 20,000 records was readable.
- **Cause:** `backup/source_directories.rs` offers only the directories' latest checkpoints, and never the state at op 0.
- **Fix:** None yet. The tester's suggestion: Offer the initial state too.
- **Test:** The reproduction `break-restore-6`, `protocol/forced_cluster_omits_recomputable_segment.py`.
