# A restored cluster marked an empty mount point, and evicted to it

- **Found by:** An independent tester (a model).
- **Symptom:** The archive was mounted 15 s after the start. `tail` returned 0 of 24 records.
- **Cause:** Only the command knew that the directory lacked the old cluster's objects. The primary took it for a new archive.
- **Fix:** The command warns, and writes the old ids to `archive.previous_cluster_ids`. No replica marks an empty store without an object of one of them.
  If the command does use the archive, it writes the marker itself, and records that in every data directory.
- **Test:** `backup_faults::archive_without_the_old_objects_does_not_get_the_only_copy_of_a_restored_history`. It used to expect the upload to the empty directory.
- **Cost:** If that archive is lost, the operator must create the marker or select another URL. One new optional key.
