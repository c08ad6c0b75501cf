# break2-replay-1: a checkpoint of release 0.2.0 counted as confirmed

- **Found by:** an independent tester (a model).
- **Symptom:** `force-new-cluster` got three directories of 0.2.0, of which only the wrong replica's had the last checkpoint. The new cluster answered 93 instead of 100.
- **Cause:** A missing record of the confirmation counted as a confirmation.
- **Fix:** A directory that records an executable and no confirmation is unconfirmed, also for `backup create --offline`. Its checkpoint needs a quorum of equal directories, or `--allow-unconfirmed-checkpoint`.
- **Test:** The reproduction `break2-replay-1`.
- **Cost and limits:** An application's offline backup of a 0.2.0 directory needs that option, unless the replica is a quorum. The ledger and the plain log do not.
  An online backup from a running replica of 0.2.0 stays unchecked: that replica never records a comparison, so every backup during a rolling upgrade would fail.
  So do directories of earlier releases, which record no executable, and so look like those of fixed logic.
- **Rejected:** Refusing only if the other directories refute the checkpoint. The wrong replica's directory alone would still pass.
