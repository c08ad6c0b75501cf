# record2-5: a backup's full log forced no checkpoint

- **Found by:** an independent tester (a model).
- **Symptom:** with a lower `max_log_size_mib` on the backups, appends committed, but no replica was ready.
- **Cause:** the primary considered only its own log.
- **Fix:** it also takes a checkpoint for a peer whose log is full although it has saved the latest one.
- **Test:** `full_logs_of_the_backups_force_a_checkpoint`.
- **Cost:** the smallest limit among the replicas bounds the checkpoint interval of all.
