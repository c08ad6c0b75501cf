# yields-5: a view change that needs one slow disk repeats (partly fixed)

- **Found by:** an independent tester (a model).
- **Symptom:** one disk of three took up to 3 s per write, and the primary restarted. Nothing committed in 80 s, while the view number rose by about 40.
- **Cause (from reading the code):** the view change needs all three votes. `get_view_change_timeout` has an upper bound, and adds only the replica's own write time.
  So the replicas with fast disks end the view change before the slow one has finished its writes.
- **Fix:** from the sixth consecutive attempt on, the timeout assumes writes as long as the health timeout.
- **Test:** `view_change_finishes_if_it_needs_one_disk_with_writes_of_seconds`.
- **Cost:** each further attempt that stalls takes 4 s longer.
- **Still open:** the reproduction delays each write and each sync by up to N ms. With N = 1,000 the outage fell from 24 and 39 s to 10 s, and with 2,000 from over 60 s to 23 and 52 s.
  With 3,000, 4 of 4 runs still committed nothing in 80 s. `view_change_finishes_if_it_needs_one_disk_that_stalls_at_each_write` is expected to fail.
