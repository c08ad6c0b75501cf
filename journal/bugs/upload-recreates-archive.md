# An upload recreated a renamed or unmounted archive

- **Found by:** A model, in one observation. A test then showed it.
- **Symptom:** The archive's directories and one object appeared below the mount point.
- **Cause:** `LocalFileSystem::put` and `create_dir_all` create missing parents, also after the check of the marker.
- **Fix:** An upload creates only directories below the cluster's prefix, each without its parents.
- **Test:** `objects::tests::upload_does_not_recreate_an_archive_that_is_renamed_meanwhile`, which repeats the race 200 times.
- **Cost:** None.
