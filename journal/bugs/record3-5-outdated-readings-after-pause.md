# record3-5: a resumed primary still used the time of its pause

- **Found by:** an independent tester (a model).
- **Symptom:** after a pause of the primary and three backups of six, waiting transfers got `id_out_of_window`.
- **Cause:** the fix of [core-1](core-1-time-of-a-pause.md) waited for three current readings, but the timestamp used the fourth highest of all heard ones.
- **Fix:** for up to two suspicion timeouts after a pause, requests wait while any heard voter's reading is from before it. Omitting those readings
  instead would have let three fast machines of six decide the time.
- **Test:** `resumed_primary_does_not_use_the_readings_of_backups_that_are_still_paused`.
- **Cost:** that wait.
- **epochs-6:** a tester (a model) found that the first version ended the wait in machine time, while the readings expire in running time. A second stall of less than
  a second ended the wait and kept them. It now uses running time. Test: `primary_that_stalls_again_after_a_pause_does_not_use_outdated_readings`.
