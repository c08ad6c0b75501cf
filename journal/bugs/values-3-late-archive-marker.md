# An archive that was unmounted before its first segment got no marker

**Found by.** An independent tester (a model).

**How it showed.** The mount point got the marker and the only copies, although the archive was mounted at the start.

**Cause.** No lane of the history ran before the first segment.

**Fix.** The archive lane runs from the start, and every replica saves that it has seen the marker.

**Test.** `every_replica_records_the_marker_before_the_first_segment`.
