# operator2-4: release 0.2.0 committed on retired directories

- **Found by:** An independent tester (a model).
- **Symptom:** After `force-new-cluster`, a service manager restarted the installed 0.2.0 on the old directories. Both clusters acknowledged appends.
- **Cause:** Only the current release reads the marker.
- **Fix:** The command also creates the empty directory `wal-0000000000`. Release 0.2.0 syncs every file of the log before it reads or writes anything, and fails on
  that one. No log has a segment 0, so the current release ignores the name.
- **Test:** `replaced_directory_does_not_start_and_remains_a_source`, and the reproduction `operator2-4`.
- **Cost:** The error of 0.2.0 names only that directory. Some file systems need a free block for it.
- **Rejected:** A superblock of a later version would rewrite the last copy of the data, on a disk that may be failing. A dangling link breaks copies that follow links.
