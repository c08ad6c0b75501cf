# operator3-4: reads that wait for the archive take all query threads

- **Found by:** an independent tester (a model).
- **Symptom:** With a `pids.max` of 32, a hung archive and four consumers of archived records, reads of local records timed out.
- **Cause:** `query_threads.rs` lets 8 of 12 threads wait for the archive, but that limit leaves the pool 1 to 4 threads.
- **Reproduction:** `operator/archive_outage_blocks_local_reads.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** None yet.
