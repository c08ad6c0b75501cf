# A report of lost segments outlived a move of the archive

**Found by.** An independent tester (a model).

**How it showed.** Every record was readable, yet backups reported a loss for good, and `member replace` was refused.

**Cause.** Only the primary read the objects of lost segments in the new archive.

**Fix.** Every replica reads them when its archived prefix grows past them.

**Test.** `archive_without_a_marker_is_adopted_and_ends_the_report_of_a_loss`.
