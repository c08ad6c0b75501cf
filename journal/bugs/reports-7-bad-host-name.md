# reports-7: one bad DNS answer stops clients and starts

**Found by** an independent tester (a model). A name that resolved to 0.0.0.0 failed every command, and an unanswered query added 10 s.

**Cause.** The transport refused all addresses because of one wildcard, and names were resolved in turn.

**Fix.** A wildcard is a failed lookup. Names resolve concurrently, and 500 ms after the first success the others continue in the background. A replica waits for its own name, which the check for a duplicate process needs.

**Test.** `start_omits_a_wildcard_answer_and_does_not_wait_for_a_slow_lookup`.

**Cost.** One short-lived thread for each name.
