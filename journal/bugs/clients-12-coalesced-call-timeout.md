# clients-12: appends timed out long before their timeout

- **Found by:** an independent tester (a model).
- **How it showed:** In an outage of 11 s with a timeout of 10 s, an append failed after 0.8 s.
- **Cause:** The open batch waited without a limit for a reply, and had the deadline of its first call. Behind batches with a longer timeout, it also missed its own.
- **Fix:** A batch stays open for at most 20 ms, and its timeout starts when it is sent.
- **Test:** `call_behind_unanswered_batches_fails_at_its_own_timeout`.
- **Cost:** A timeout can be 20 ms late. During an outage, a client queues up to 50 more requests per second.
