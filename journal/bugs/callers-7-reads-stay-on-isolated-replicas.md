# A read took seconds if the entry point and the spare failed

**Found by.** An independent tester (a model).

**How it showed.** `get_bounds` took 3 to 6 s while the primary served.

**Cause.** The client dialed the other replicas only after four retries with growing delays.

**Fix.** It dials them after two, when the entry point and the spare have each failed once. That alone left 2.2 s in one
run, so a new entry point also gets the reads whose last retry went to another replica.

**Test.** `reader_dials_all_replicas_after_two_have_not_answered`, `repeated_read_follows_a_new_entry_point_at_once`.

**Cost.** Shorter outages cause a survey, still by one client of a process at a time.
