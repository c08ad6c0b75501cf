# state-3: a stray object allowed a second archive marker

**Found by.** An independent tester (a model).

**How it showed.** A new primary marked an unmounted archive's mount point, which had one object of an earlier release.
The replicas then freed segments whose only copies the mount hid.

**Cause.** A marker that a peer had seen only kept the primary from marking an empty store.

**Fix.** Once a peer has seen a marker, the primary only checks for it, as a backup does. A primary that is linked to no
such peer can still mark that directory.

**Test.** `primary_with_a_stray_object_writes_no_second_marker`.
