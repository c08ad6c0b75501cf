# One damaged embedded store failed `force-new-cluster`

- **Found by:** a model that changed bytes in `store/state.redb` of one of three stopped replicas.
- **Symptom:** the command failed with `it is damaged at or after key`, or panicked in redb, although two directories were intact.
- **Cause:** a damaged page is a fatal error, so that a running replica stops. The offline commands try another directory only for an unavailable chunk.
- **Fix:** for a stopped replica, `OfflineChunks` reports an error or a panic of the store as an unavailable chunk.
- **Test:** `forced_cluster_reads_damaged_pages_from_another_directory`.
- **Open:** the command writes to each store. It was not tried on a read-only directory.
