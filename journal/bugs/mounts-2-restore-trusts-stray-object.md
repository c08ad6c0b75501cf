# A stray object made `restore` use an unmounted archive

- **Found by:** An independent tester (a model).
- **Symptom:** The restored cluster wrote its marker and its only copies below the mount point.
- **Cause:** Any child of the old cluster's prefix counted as proof of the mount.
- **Fix:** Only the old cluster's marker does.
- **Test:** `archive_without_the_old_objects_does_not_get_the_only_copy_of_a_restored_history`.
- **Cost:** An archive of `a31b98e` has no marker, so a restore takes it as down until the operator creates one.
