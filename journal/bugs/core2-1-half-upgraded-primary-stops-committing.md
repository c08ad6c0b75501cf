# core2-1: a half-upgraded primary stopped committing beside two voters

- **Found by:** an independent tester (a model).
- **Symptom:** Three of six voters ran a rebuilt executable with the same types. While the other three were unreachable, every request waited.
- **Cause:** The primary skipped a silent binary only if the remaining replicas could also change the view, which takes four.
- **Fix:** It is enough that they can commit.
- **Test:** `half_of_six_voters_commits_without_the_silent_binary_of_the_others` in `peer_validation.rs`, and the reproduction.
- **Cost:** If a request with a new field commits meanwhile, the three old replicas [stop at it](caveats-11-paused-old-replica-stops-in-upgrade.md) when they return. The cluster
  keeps committing, but cannot change its primary until one of them is upgraded. Before, it committed nothing during the partition, also without a change of a type.
