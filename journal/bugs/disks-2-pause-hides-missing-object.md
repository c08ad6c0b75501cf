# A pause of the primary hid a missing archive object

- **Found by:** An independent tester (a model).
- **Symptom:** `member remove` removed the stopped standby with the last copy of that segment.
- **Cause:** Only the primary knew of the damage, and only the reports of linked replicas counted.
- **Fix:** The last report of a silent replica counts too. Each replica also reads the object that a peer reports, and
  records the damage itself.
- **Test:** `damaged_object_prevents_a_removal_after_the_primary_that_found_it_is_erased`.
- **Cost:** Each replica reads a reported object. A stopped replica's outdated report holds up the removal of members
  that may have the segment, until it runs or is removed. Damage that no read has found yet still holds up nothing.
