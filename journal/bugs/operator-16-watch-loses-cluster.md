# `status --watch` lost a cluster whose replicas were all replaced

- **Found by:** an independent tester (a model).
- **Symptom:** It said "no replica answers" while appends succeeded.
- **Cause:** Each round started from the ids in the file.
- **Fix:** Each round also starts from the client's membership.
- **Test:** `status_watch_follows_the_replacement_of_all_configured_replicas`.
- **Cost:** None.
