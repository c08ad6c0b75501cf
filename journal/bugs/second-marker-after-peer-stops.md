# A second marker was written once the replica with the mount had stopped

- **Found by:** A model, by reading. A test with real replicas then showed it.
- **Symptom:** The new primary marked its empty mount point, although its status had reported the missing marker before.
- **Cause:** Only the current heartbeat of a linked peer prevented a marker.
- **Fix:** A replica saves a peer's report as it saves a marker that it has seen, and passes it on.
- **Test:** `no_second_marker_is_written_after_the_only_replica_with_the_mount_has_stopped`.
- **Cost:** After a rolling change of the URL to an empty store, the operator must create the marker, as the status says.
- **Not covered:** A primary that has never heard of a marker cannot tell an empty mount point from a new archive.
  `archive_that_is_unmounted_before_the_first_start_gets_no_marker` is expected to fail.
