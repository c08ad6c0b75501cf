# An unreadable object stopped all eviction

**Found by.** A review of the code.

**How it showed.** By reading, and then in a simulator script: one object gave EIO, and no later segment was freed,
although every replica had an intact copy.

**Cause.** `ensure_archived` treated every read error as an outage of the archive.

**Fix.** A media error counts as damage of that object if the marker is readable. Only a complete copy replaces it, and
the segment is not declared lost. Cost: `ArchiveError` has named fields.

**Test.** `unreadable_object_is_replaced_only_with_a_complete_copy`.
