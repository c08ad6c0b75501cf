# A replay ended before a request that had committed before the restart

- **Symptom:** In seed 218840, a replica with changed logic saved a rewritten state.
- **Cause:** The replay ended at the commit number that the replica knew when it became verified. That number came through a relay,
  and was one op behind the primary's. The changed logic applied that op as a new request.
- **Fix:** The end of the replay is chosen only once the commit number has reached the head in the primary's recovery response.
  That head itself cannot be the end, because a view change may discard it. The next view's committed `ViewStart` then takes its place.
- **Test:** `request_that_a_verified_replica_does_not_know_as_committed_is_part_of_its_replay`.
