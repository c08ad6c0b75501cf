# adopter-2: readers stall after a crash of the primary

- **Found by:** an independent tester (a model).
- **Symptom:** 53 of 180 readers waited 0.6 to 0.8 s, while appends resumed after 0.07 s.
- **Cause:** A backup rejects reads during the view change. The retry went to the next connected replica, which could be the crashed one, and waited there for a doubled retry timeout.
  Reads moved early only if the entry point changed. A subscription likewise waited 0.4 s for a crashed replica.
- **Fix:** The notice of a new view, or of an excluded replica, restarts each read that no recommended replica has, and ends the polls at an excluded one. A read or poll that reports progress stays.
  A later attempt at an excluded replica hardly delays the next one.
- **Rejected:** Never asking an excluded replica left 2 of 144 stalls, because the retry can precede the notice. A client with an outdated recommendation could also never reach the others.
- **Tests:** `read_that_was_retried_at_the_crashed_primary_moves_at_the_notification_of_the_next_view`, `rejected_read_does_not_wait_for_a_replica_that_is_not_recommended`, `poll_ends_when_its_replica_is_no_longer_recommended`.
