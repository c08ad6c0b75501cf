# The directories that `force-new-cluster` had read served again

- **Found by:** The manual had stated it as a limit, and an independent tester (a model) reproduced it.
- **Symptom:** A service manager restarted the old replicas. Both clusters acknowledged appends, with different logs.
- **Cause:** Nothing recorded in a directory that a new cluster had replaced it.
- **Fix:** The command creates the empty file `retired-OLD_ID-by-NEW_ID` in each directory, and a replica of the old cluster refuses to start beside
  it. The files are synced after the copy and before the new configuration file, so a complete cluster always has them. A failed command removes its
  own, and marked directories remain valid sources. A directory that is not writable needs `--allow-unmarked-directories`.
- **Test:** `replaced_directory_does_not_start_and_remains_a_source`.
- **Cost:** A drill must run on copies. Directories that the command never sees are not stopped. [A later fix](operator2-4-earlier-release-serves-retired-directory.md) stops binaries up to 0.2.0.
- **Rejected:** A flag in the superblock would stop old binaries too, but it would rewrite the last copy of the data on a disk that may be failing.
