# break3-replay-1: an online backup takes an upgraded replica's unconfirmed checkpoint

- **Found by:** an independent tester (a model).
- **Symptom:** The restored cluster answered 93 instead of 100. The fix of break2-replay-3 caused this.
- **Cause:** The backup took an absent confirmation for a running replica of release 0.2.0, but an upgraded one now leaves it absent too.
- **Fix:** It accepts an absent confirmation only if an earlier release was the last to write the superblock.
- **Test:** The reproduction `break3-replay-1`.
- **Cost:** None.
