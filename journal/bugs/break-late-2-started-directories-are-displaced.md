# break-late-2: restored directories that have run once are displaced

- **Found by:** an independent tester (a model).
- **Symptom:** A restored cluster ran once before its directories were moved, one at a time, to waiting replicas. The third replica joined as an empty
  replacement, and the cluster did not start.
- **Cause:** `protocol_host.rs` derives whether a replica has started a view from the stored log, instead of from this boot.
- **Fix:** A replica reports a started view only once this boot has been its primary or a backup.
- **Tests:** `restored_directories_that_have_run_once_are_deployed_one_after_another`, and the reproduction `break-late-2`.
- **Cost:** After a restart of all replicas, an empty one without a cluster id joins only once the others have a view, for which it could not vote anyway.
