# record3-4: the clocks of a distant zone do not count (open)

- **Found by:** an independent tester (a model).
- **Symptom:** with one near replica down and a zone whose round trip exceeds the suspicion timeout, `reset-time` failed and no steady clock started.
- **Cause:** `sample_precise_clocks` drops readings whose round trip exceeds that timeout, which includes only the median round trip.
- **Fix:** none was attempted. Each peer could be allowed its own minimum round trip, if the tolerance between clocks grows by as much.
- **Test:** `correct_clocks_of_a_distant_zone_count_for_a_reset` is expected to fail.
