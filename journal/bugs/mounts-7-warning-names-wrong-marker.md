# A backup of `a31b98e` could not be restored into its mounted archive

- **Found by:** An independent tester (a model).
- **Symptom:** The history did not fit in the data directories, and creating the marker that the warning named did not help.
- **Cause:** [An earlier fix](mounts-2-restore-trusts-stray-object.md) requires the old cluster's marker. The warning named that of the new cluster, whose id changes with each run.
- **Fix:** The warning names the old cluster's marker.
- **Test:** `archive_without_the_old_objects_does_not_get_the_only_copy_of_a_restored_history`.
- **Cost:** None. The operator still has to create that marker once, because such an archive looks like a mount point with stray objects.
