# votes-3: a full, unverified primary blocks a recovery (open)

- **Found by:** an independent tester (a model).
- **Symptom:** a restarted replica with a full disk won the election in 6 of 57 runs. After another restart of a backup, nothing committed until that disk had space.
- **Cause:** the primary's fetched entry has no space, so it is never verified, and no backup can recover. `is_recovery_blocked_by_full_disk` counts the primary itself as verified
  and not full, so it does not resign, and a handover needs its vote.
- **Fix:** none was attempted. The function could count the primary by its own standing and disk state.
- **Test:** none. In three scripted schedules of the simulator, the cluster recovered. The real processes had a request of 4 MB that only the full replica lacked.
