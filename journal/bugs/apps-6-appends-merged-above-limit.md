# apps-6: two valid appends merged into a request that was refused

- **Found by:** an independent tester (a model).
- **How it showed:** With `max_request_bytes` of 8 MiB, a small record and one of `max_record_bytes` both failed.
- **Cause:** The coalescer knew only the cluster's limit, and the log's is 32 bytes lower.
- **Fix:** The log gives its limit to the coalescer.
- **Test:** `valid_appends_are_not_merged_above_the_limit_of_the_log`.
- **Cost:** None.
