# links-3: a second primary with slow links is not replaced (open)

**Found by.** An independent tester (a model).

**How it showed.** After a handover for stalled replication, the successor's links became slow within 60 s. An append of
1 MB got no reply in 30 s, while `status` called the cluster serving.

**Cause.** Each stall renews the hold against another handover, and the health check ignores stalled forwarding.

**Fix.** None was attempted. An exponential backoff between such handovers may suit.

**Test.** `known-issues/links/successor_with_slow_links_stays.py` is expected to fail.
