# A former primary reported a failing archive after the outage

**Found by.** An independent tester (a model).

**How it showed.** `status` and `vsrlog_archive_failing` kept the error although every segment was archived.

**Cause.** Only a successful request cleared the error, and a backup within its budget makes none.

**Fix.** While an error is reported and no task fails, the archive lane reads the marker. Cost: one request per retry
interval during an outage.

**Test.** `former_primary_reports_no_archive_error_after_the_outage`.
