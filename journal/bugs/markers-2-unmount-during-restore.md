# An unmount during a restore put the only history below the mount point

- **Found by:** An independent tester (a model).
- **Symptom:** `restore` and `force-new-cluster` succeeded, and the history was gone once the archive was mounted again.
- **Cause:** The marker was checked once, and each write created its parent directories.
- **Fix:** Each call checks the device and inode of the archive's directory before and after it, as for a backup.
- **Test:** `unmount_during_a_restore_fails_it_and_leaves_the_mount_point_empty`.
- **Cost:** Two `stat` calls per object.
