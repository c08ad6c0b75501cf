# No state transfer ended while a moved archive was verified

**Found by.** An independent tester (a model).

**How it showed.** An erased or lagging replica stayed at 0% until the primary had read nearly every object again. The
peers of a lagging one also downloaded the evicted history.

**Cause.** A change of location reset `evicted_end`, so the transfer required segments from peers that had freed them.

**Fix.** The holdings keep the earlier bound as `unverified_end`. Transfers and background copies respect it, and a
replaced disk inherits it. The status and membership changes still count only verified objects. Cost: a field at the end
of `history/holdings`, which is zero in older files.

**Test.** `disks_are_replaced_while_a_moved_archive_is_verified`,
`lagging_replica_causes_no_download_while_a_moved_archive_is_verified`.
