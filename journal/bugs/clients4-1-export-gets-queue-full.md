# clients4-1: the only export of an idle client failed with `QueueFull`

- **Found by:** an independent tester (a model).
- **How it showed:** With a `max_pending_bytes` of 500 or less, an export of several pages failed now and then. The next call continued it.
- **Cause:** The export's own prefetched pages exceeded the limit, and `fetch_page` returned the refusal of one.
- **Fix:** It drops the prefetched pages after that refusal, and requests the next page alone.
- **Test:** `export_of_many_pages_needs_the_capacity_of_only_one_call`.
- **Cost:** None.
