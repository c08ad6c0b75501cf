# break3-replay-3: a directory of release 0.2.0 without a checkpoint counts as unconfirmed

- **Found by:** an independent tester (a model).
- **Symptom:** An offline backup and `force-new-cluster` refused it. The fix of break2-replay-1 caused this.
- **Cause:** The checkpoint at op 0 has no confirmation.
- **Fix:** It needs none, because it has no state.
- **Test:** The reproduction `break3-replay-3`.
- **Cost:** None.
