# Admission ignored backups that applied too slowly

**Found by** a review of [the pacing of admission](../catch-up.md).

**Cause.** The primary measured a backup's lag by its commit op, which advances whether or not the backup applies the entries.

**Fix.** It uses the last op that the backup has both synced and applied.

**Test.** `admission_slows_for_voters_of_two_zones_that_store_in_time_and_apply_slowly`.
