# A repetition stops all replies if its history block is lost everywhere (open)

**Found by.** An independent tester (a model).

**How it showed.** The same block was damaged on every replica. A repetition of an id in it committed, and no later
transfer got a reply.

**Cause.** The result of the committed entry depends on that block, so every executor waits for it.

**Fix.** None, and none was attempted. A replica cannot answer with an error by itself, because another member may have
read the block and applied the entry. A fix needs either a read before the entry is ordered, or an agreement of all
members to skip it.

**Test.** `known-issues/ledger/lost_history_block_stops_commits.py` and
`request_that_needs_a_lost_segment_gets_a_result` are expected to fail.
