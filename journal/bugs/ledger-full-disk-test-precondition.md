# The test of a full ledger failed under load

- **Found by:** one run of `deletion_of_the_history_frees_full_disks` on an overloaded machine.
- **Symptom:** "timeout while waiting until a replica is full".
- **Cause**, from the code and not reproduced: the test ended its load at the first refusal. A running checkpoint can
  then free the log and reduce the required reserve, so that no replica is full.
- **Fix:** the test continues its load until a replica reports a full disk after the filler has taken the free space.
- **Cost:** none.
