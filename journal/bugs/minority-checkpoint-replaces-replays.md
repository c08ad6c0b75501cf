# One wrong checkpoint replaced five correct states

- **Found by:** an independent tester (a model).
- **Symptom:** one of six replicas ran a wrong build and saved a checkpoint first. After a kill of all, the other five fetched it, and a total of 100 became 93 without a warning.
- **Cause:** a replay that differed from a restored checkpoint always fetched it, however few peers had it.
- **Fix:** only the checkpoints of a replication quorum, which an orderly shutdown leaves, replace a replay. Otherwise the replica stops, because a wrong peer and a changed binary look alike. Keeping the replay instead would let changed logic rewrite the state.
- **Test:** `replay::checkpoint_of_a_minority_does_not_replace_the_replay_of_the_majority`.
- **Still open:** the replica still fetches if its log fills while it waits for a silent peer. A forgotten hash was [fixed later](caveats-9-minority-checkpoint-spreads.md). Stopping there would stop correct clusters that lack one replica.
