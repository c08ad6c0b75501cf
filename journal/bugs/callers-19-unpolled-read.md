# A read that was awaited late timed out without a retry

**Found by.** An independent tester (a model).

**How it showed.** A pipelined Python read raised a timeout, although its op had committed after 1 s of 5.

**Cause.** Attempts start only while the call is polled, and the timeout ran regardless.

**Fix.** The time between the end of an attempt and the next poll does not count.

**Test.** `read_is_repeated_after_it_was_not_polled_for_its_whole_timeout`.
