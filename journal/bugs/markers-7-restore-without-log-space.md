# A restore succeeded without space for the first log segment

- **Found by:** An independent tester (a model).
- **Symptom:** `restore` or `force-new-cluster` succeeded with an empty log on a disk that was just large enough. The cluster served neither reads nor `trim` until it got space.
- **Cause:** Only an append allocated a segment, and such a directory has no reserve, so the entry that starts the first view could not be written.
- **Fix:** Both commands leave at least 32 free blocks in the log of each directory, or fail with `NoSpace`.
- **Test:** `full_disk::cluster_that_is_restored_with_an_empty_log_to_the_smallest_disk_serves_reads` of `fernhollow`.
- **Cost:** The commands need up to one more segment per directory. They still allocate the reserve only if it fits, so a checkpoint may need more space.
