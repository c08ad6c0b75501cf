# Segments that were not copied yet were reported as damaged chunks

- **Symptom:** For about a minute after a state transfer, replicas logged `found damaged chunks`, and `vsrlog_damaged_chunks` was 1.
- **Cause:** A transfer leaves the history to a background copy. If a request reads a block before that, the executor waits for it
  through the fetcher of damaged chunks, whose size the status reported. Nothing was damaged.
- **Fix:** A block range counts there only when its fetch has failed. `damaged_segment_count` already reports the segments that are
  held and fail a read.
- **Test:** `uncopied_segment_that_a_request_reads_is_not_reported_as_damaged`.
