# clients-11: pipelined large replies were lost on a healthy cluster

- **Found by:** an independent tester (a model).
- **How it showed:** About 700 of 1,000 requests with replies of 1 MiB executed and lost their reply.
- **Cause:** The client allowed 1,024 requests whatever the size of their replies, which exceeded the send queue and the retained replies.
- **Fix:** A burst starts with 16 requests. The limit doubles in each round trip in which it is used, and the size of recent replies lowers it, down to 2.
- **Test:** `pipelined_large_replies_all_arrive_after_small_ones`.
- **Cost:** A burst of 1,000 separate requests after 250 ms of idleness takes six round trips instead of one.
- **Remaining limit:** If replies turn from small to large within one deep pipeline, or many clients start such bursts at once, they can still exceed `max_retained_reply_bytes`. The size of a reply is unknown until its request has executed. The caller gets `ReplyUnavailable`, so it knows that the request executed.
- **Why that stays open:** Retained replies are replicated state, so a replica cannot keep more for a slow client, and cannot compute a reply again. With a bounded budget, the only choices are to drop replies, to stop applying until the slowest client has acknowledged, or to reserve 8 MiB for each request in flight, which allows 32 in the whole cluster. A size limit that each request declares would be a new API. None was tried.
- **Expected failure:** `replies_that_become_large_within_a_deep_pipeline_all_arrive`.
- **Changed tests:** `backlog_is_answered_while_the_new_primary_applies_it` sets `initial_request_count`, so that its client still sends 100 requests at once. The clients of scenarios keep their 1,024. The window's unit test asserted the limit of 1,024.
