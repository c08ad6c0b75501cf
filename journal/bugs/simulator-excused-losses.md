# The simulator excused losses that the disk format rules out

- **Found by:** an independent tester (a model), in a review of the fix of limits-1.
- **Symptom:** none; checks were disabled.
- **Cause:** unreadable files during one boot disabled the checks of that disk's chunks for the rest of the run. The sync
  marker counted as the last record, so damage to it alone excused any loss.
- **Fix:** those read errors excuse nothing, and a loss needs damage to both the last record and its marker.
- **Test:** `seeds::fixed_seeds_pass_and_reach_every_rare_branch` runs the checks.
- **Cost:** none.
