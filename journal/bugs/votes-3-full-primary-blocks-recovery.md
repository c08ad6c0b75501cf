# votes-3: a full, unverified primary blocked a recovery

- **Found by:** an independent tester (a model).
- **Symptom:** a restarted replica with a full disk won the election in 6 of 57 runs. After another restart of a backup, nothing committed until that disk had space.
- **Cause:** the primary's fetched entry has no space, so it is never verified, and no backup can recover. The check for a blocked recovery counted the primary itself as verified
  and not full, so it did not resign, and a handover needs its vote.
- **Fix:** a full primary counts as full, and no recovery is expected while it is unverified. It resigns, and the view change verifies the restarted voter.
- **Test:** `full_unverified_primary_resigns_for_a_restarted_backup`.
- **Cost:** one view change.
