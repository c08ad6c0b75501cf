# record4-1: reads with a short timeout stayed on an unreachable entry point

- **Found by:** an independent tester (a model).
- **Symptom:** only the client lost its link to its entry point. Every read with a timeout below 250 ms failed for up to 5 s, although two other replicas were reachable.
- **Cause:** the first attempt of a read always went to the entry point, and such a read expires before its first retry. Only requests make the router leave a silent entry point.
- **Fix:** `find_connected_replica` skips the replicas that acknowledge no packet and send no data, unless all connected replicas are silent.
  In the reproduction, reads succeed again after 0.6 to 1.0 s.
- **Test:** `first_attempt_of_a_read_skips_silent_replicas_unless_all_are_silent`. The simulator reports no silence, so it does not cover this.
- **Cost:** none measured.
