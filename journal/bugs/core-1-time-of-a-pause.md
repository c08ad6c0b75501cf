# A resumed primary used the time at which it was paused

**Found by.** An independent tester (a model).

**How it showed.** After a pause of 65 s, transfers with new ids got `id_out_of_window`.

**Cause.** Heartbeats age in running time, so the peers' readings from before the pause limited the timestamp.

**Fix.** After a pause of over a second, requests wait until a quorum's heartbeats echo a time after it. That costs
about one heartbeat interval.

**Test.** `primary_that_resumes_before_its_backups_does_not_use_the_time_of_the_pause`.
