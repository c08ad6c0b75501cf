# core-4: on slow disks, a view change never finished

- **Found by:** an independent tester (a model).
- **Symptom:** at 700 ms per write, a new view began every 2 s and none started.
- **Cause:** the timeout of a view change was at most 1.9 s, and included the sync of the view number, which queued behind
  those of the abandoned views.
- **Fix:** the timeout starts when the replica has synced the view number, and grows by twice the duration of that sync. A
  new view needs V complaints, so V replicas with fast disks still skip a slow candidate as before.
- **Tests:** `view_change_finishes_on_disks_that_are_almost_stalled`;
  `candidate_with_a_hung_disk_is_skipped_before_the_health_timeout` guards the fast case.
  `placement_avoids_lagging_replicas_when_only_four_run` asserted that such view changes time out, and now drops votes for
  that.
- **Cost:** a view change that needs a slow disk, and fails for another reason than a silent candidate, is repeated up to 4 s
  later.
