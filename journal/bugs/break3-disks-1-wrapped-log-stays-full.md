# break3-disks-1: a retention by age does not free the full disk of a wrapped plain log

- **Found by:** an independent tester (a model).
- **Symptom:** Setting `--max-age` again removed nothing. The fix of break-time-1 caused this.
- **Cause:** Only a plain log with fixed logic counted the time with full disks, and a wrapper has none.
- **Fix:** Every state machine with the plain log's name counts that time, unless a timer is pending.
- **Test:** The reproduction `break3-disks-1`, and `pending_timer_keeps_the_time_with_full_disks_from_counting_in_any_state_machine` for the timer.
- **Cost:** None.
