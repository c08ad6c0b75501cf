# yields-3: one clock that is behind, beside a distant zone, delayed log time

- **Found by:** an independent tester (a model).
- **Symptom:** six replicas started with one clock an hour behind and one zone 200 ms away. Timestamps were 1 to 3 s behind, and 1.1 s in the simulator.
- **Cause:** the rest of [record3-4](record3-4-distant-clocks-do-not-count.md). Only the four near readings are precise enough, and they have no majority. The steady clock then starts
  at the time that the log proves, which is twice the tolerance before its head.
- **Fix:** the limit also covers every linked voter whose round trip is within `max_clock_offset_ms`.
- **Tests:** `near_clock_that_is_behind_at_a_boot_does_not_delay_log_time`, `correct_clocks_of_a_distant_zone_replace_a_wrong_near_clock`. Both fail without the fix.
- **Cost:** clocks agree within a tolerance that is larger by that round trip. A voter that is farther away still counts only while a majority needs it.
