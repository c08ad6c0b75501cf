# Small appends kept failing after `max_request_bytes` was lowered

**Found by.** An independent tester (a model).

**How it showed.** 490 of 500 pipelined appends of 10 kB failed as too large, in every round.

**Cause.** The coalescer merged up to the limit of the client's configuration.

**Fix.** It uses the limit of the last session. Calls that were merged before the client learned the lower limit still
fail once, unexecuted.

**Test.** `appends_are_merged_within_a_limit_that_is_lower_than_the_configured_one`.
