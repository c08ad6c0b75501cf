# `backup prune` failed on the disk that the backups had filled

- **Found by:** An independent tester (a model).
- **Symptom:** "No space left on device", and no command freed anything.
- **Cause:** The removal of trimmed records wrote a new piece of log, of up to 8 MiB, before the first deletion.
- **Fix:** If that write fails, it deletes the older backups first, and then repeats the write.
- **Test:** `backup_history::prune_frees_a_disk_without_space_for_the_trimmed_log_range`.
- **Cost:** One more catalog in that case.
- **Not covered:** The lock and the new catalog still need a few free blocks.
