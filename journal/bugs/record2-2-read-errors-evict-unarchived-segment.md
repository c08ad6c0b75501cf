# Read errors made every replica delete a segment that was never uploaded

**Found by.** An independent tester (a model).

**How it showed.** After 4 s of EIO on all data directories, the intact files were deleted and the archive had no
object.

**Cause.** The unreadable segment counted as lost, and the eviction accepted an incomplete object for a lost segment.

**Fix.** The file of a segment with an incomplete object is retained until the object is complete or the segment is
deleted. Later segments are still freed; stopping the eviction there would let one bad sector fill the disks. Cost: one
file per lost segment beyond the budget, and the removal of a member with such a file needs the waiver, as it does
without an archive.

**Test.** `unreadable_file_is_kept_until_its_object_is_complete`,
`member_is_not_removed_with_the_retained_file_of_an_incomplete_object`.
`segment_that_is_lost_before_its_upload_stops_neither_uploads_nor_eviction` asserted the deletion, and now asserts that
only this file stays.
