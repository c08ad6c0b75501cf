# An upload recreated the root of a vanished archive

**Found by.** An independent tester (a model).

**How it showed.** The directory disappeared between the check and the write of one call. The replicas then used the
new, empty one.

**Cause.** `LocalFileSystem::put` creates missing parents.

**Fix.** The marker of backup-1 is also checked after an object has been read back. Backups record that they have seen
it, so a later primary does not adopt the stray object.

**Test.** `empty_mount_point_is_an_outage_also_after_a_restart` covers the marker.
`object_that_is_read_back_from_a_store_without_the_marker_frees_no_segment` covers the state after the race, in the simulator. It fails without the second check.
