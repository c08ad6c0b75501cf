# A new cluster got its only history below an empty mount point

- **Found by:** An independent tester (a model).
- **Symptom:** `force-new-cluster` succeeded. With the archive mounted, `tail` got 0 of 8 records.
- **Cause:** Nothing checked that an inherited archive was the old cluster's.
- **Fix:** If that directory has no object of the old cluster, the data directories get the whole history, and the replicas archive it later.
- **Test:** `backup_faults::archive_without_the_old_objects_does_not_get_the_only_copy_of_a_restored_history`.
- **Cost:** The history must then fit on the disks, or the archive needs another URL.
