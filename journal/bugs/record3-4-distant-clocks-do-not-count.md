# record3-4: the clocks of a distant zone did not count

- **Found by:** an independent tester (a model).
- **Symptom:** with one near replica down and a zone whose round trip exceeds the suspicion timeout, `reset-time` failed and no steady clock started.
- **Cause:** `sample_precise_clocks` dropped readings whose round trip exceeds that timeout, which includes only the median round trip of the linked voters.
- **Fix:** that limit, and the tolerance between clocks, use the round trip to the farthest voter of the nearest majority. With all voters linked, that is the median one.
- **Test:** `correct_clocks_of_a_distant_zone_count_for_a_reset`.
- **Cost:** while a majority needs a distant voter, clocks agree within a tolerance that is larger by its round trip.
- **Follow-up:** a distant clock did not replace a near one that was wrong and not down; see [yields-3](yields-3-log-time-lags-beside-distant-zone.md).
