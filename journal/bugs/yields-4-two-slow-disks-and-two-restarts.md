# yields-4: two slow disks and two restarts begin a series of view changes (open)

- **Found by:** an independent tester (a model). A regression of the fix of [record4-3](record4-3-hung-disk-blocks-recovery.md).
- **Symptom:** two disks of five took up to 3 s per write, and two other replicas restarted. Nothing committed for over 131 s, until the disks were fast again.
  Before that fix, commits resumed in 6 to 21 s.
- **Cause:** one disk is stalled for a moment, and the quorum without it includes the other slow disk. The primary resigns, and the view change repeats ([yields-5](yields-5-view-change-with-one-slow-disk.md)).
- **Fix:** none was attempted. A longer wait before the resignation would only make it rarer. The fix of record4-3 stays, because that bug needed only one faulty disk, and did not end either.
- **Test:** `recovery_causes_no_view_change_that_needs_a_second_slow_disk` is expected to fail. It shows the view change, not the outage.
