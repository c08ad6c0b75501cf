# An unmounted archive got the only copy of new history

**Found by.** An independent tester (a model).

**How it showed.** The replicas uploaded into the empty mount point and freed their copies. After the mount returned,
60,000 of 90,000 records were unreadable.

**Cause.** Any existing directory was taken for the archive.

**Fix.** The archive has the object `CLUSTER_ID/marker`. Uploads, deletions, verifications and a missing object all
check it, at one or two small reads per segment. Only a primary that has never seen it writes it: where the cluster has
objects, or where nothing is known to be archived and the first segment is local. A store that is unmounted at the
archive's very first use cannot be told from a plain directory. Once it is mounted, the missing marker is reported as an
outage.

**Test.** `empty_mount_point_is_an_outage_also_after_a_restart`.
