# callers-16: the ledger client's own queries exceeded `max_request_bytes`

- **Found by:** an independent tester (a model).
- **How it showed:** With a limit of 64 KiB, a repetition of 8,000 old ids and a past balance of 3,000 accounts failed.
- **Cause:** The queries that the client derives are larger than the request of its caller.
- **Fix:** The client splits them by the limit.
- **Test:** `queries_of_the_history_are_split_by_max_request_bytes`.
- **Cost:** None.
