# A file below the mount point counted as archived

- **Found by:** An independent tester (a model).
- **Symptom:** After two short outages of the mount, the only replica freed a segment whose object the mount hid.
- **Cause:** The read, the sync and the check of the marker each resolved the path again.
- **Fix:** The sync opens the directory once, and through that descriptor finds the marker, verifies the object and syncs it.
  [Uploads](upload-recreates-archive.md) no longer leave such files.
- **Test:** `objects::tests::sync_of_a_segment_needs_its_intact_object_beside_the_marker`.
- **Cost:** Each verification in a directory archive reads the object twice.
