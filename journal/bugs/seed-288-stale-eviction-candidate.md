# A stale candidate was evicted from the session table

- **Symptom:** In seed 288, a registration ended a session after 4.7 s of idle time, although that session was the oldest one.
  Its client had been granted a timeout of 4 s, so no client saw an error.
- **Cause:** The primary lists the evictable sessions every 500 ms. An older session ended after that scan, which moved a listed
  session into the protected three quarters. The eviction checked its idle time again, but not its rank.
- **Fix:** The primary keeps the id of the oldest evictable session, and advances it whenever that session or an older one ends.
  Counting the rank at each eviction would take time in proportion to the table. Discarding the list at each removal would limit
  a table with frequent closes to a few evictions per scan.
- **Test:** `session_is_not_evicted_after_the_end_of_an_older_one_has_protected_it`.
