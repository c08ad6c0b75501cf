# A full backup never freed what an added archive held

- **Found by:** a model that ran each way out of full disks under load, in 1 of 4 runs with an archive.
- **Symptom:** two replicas resumed, and the last one to restart kept its whole history and stayed unready.
- **Cause:** a backup learns what is archived from its peers' reports, and can check only one that ends within its own
  history. The peers had passed that, and the disk had no space for a transfer.
- **Fix:** such a backup reads the objects of its segments itself, as a primary does.
- **Test:** `full_backup_frees_what_was_archived_after_it_fell_behind`.
- **Cost:** one more read of each of its segments from the archive.
