# `member replace` removed the only log of 0.1.0 while that member reset its log

- **Found by:** An independent tester (a model).
- **Symptom:** The removal and `import-log` succeeded, and 23,871 transfers had no timestamp.
- **Cause:** A reset raised `trimmed_op` at once, and storage reported the preserved log several writes later. Heartbeats in between showed neither log.
- **Fix:** From the reset on, the replica counts its required ops as preserved, until storage completes the reset. Storage reports the preserved log before that completion.
- **Test:** `history_copies::replica_reports_its_required_log_until_storage_has_reset_it`.
- **Cost:** None.
