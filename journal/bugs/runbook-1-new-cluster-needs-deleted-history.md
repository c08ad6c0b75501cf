# A new cluster needed history that was deleted

- **Found by:** An independent tester (a model).
- **Symptom:** `force-new-cluster` failed on a survivor that had missed a deletion from the archive.
- **Cause:** A new cluster required every segment that its checkpoint names.
- **Fix:** `--allow-history-loss` makes `force-new-cluster` and `restore` omit and name the segments that a start does not need. It is no default,
  because nothing tells a deleted object from a lost one. `backup create` still fails.
- **Test:** `backup_faults::restore_continues_after_a_lost_segment`.
- **Cost:** The new cluster reports those segments as lost until the deletion is repeated.
