# break-late-2: restored directories that have run once are displaced

- **Found by:** an independent tester (a model).
- **Symptom:** A restored cluster ran once before its directories were moved, one at a time, to waiting replicas. The third replica joined as an empty
  replacement, and the cluster did not start.
- **Cause:** `protocol_host.rs` derives whether a replica has started a view from the stored log, instead of from this boot.
- **Fix:** None yet.
- **Test:** The reproduction `break-late-2`, `writer/started_directories_are_displaced.py`.
