# A primary without the mount wrote a second marker

**Found by.** An independent tester (a model).

**How it showed.** Before the first segment, an added member became the primary, and uploaded everything to its empty
mount point without a warning.

**Cause.** Only an archived segment told a replica that its peers had an archive.

**Fix.** Heartbeats say whether the sender has seen the marker. If a linked peer has, an empty store counts as down.
Cost: one flag in the heartbeat.

**Test.** `primary_with_an_empty_store_writes_no_second_marker`.
