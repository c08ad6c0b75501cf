# break-restore-6: a forced cluster omits records that the log has

- **Found by:** an independent tester (a model).
- **Symptom:** The only surviving directory had lost a segment, and had the whole log from op 1. After `force-new-cluster --allow-history-loss`, none
  of 20,000 records was readable.
- **Cause:** `backup/source_directories.rs` offers only the directories' latest checkpoints, and never the state at op 0.
- **Fix:** A log that continues the initial state, of `init` or of `bootstrap`, has that state as its first checkpoint, unless `keep-state` has run. That also replaces a
  damaged checkpoint. A first backup that lacks a segment copies the log from op 1.
- **Cost:** Such a cluster replays its whole log. The first backup of a cluster from `bootstrap` still starts at its latest checkpoint.
- **Test:** `whole_log_recomputes_a_lost_segment_in_a_first_backup_and_a_forced_cluster`, and the reproduction `break-restore-6`.
