# A lagging replica reported an idle log

- **Found by:** an independent tester (a model).
- **Symptom:** a subscription at a replica with a full disk got neither records nor an error while the others committed.
- **Cause:** the replica compared the op with the commit of its own log, although it knew of a later one. Only a client that had seen that commit could tell.
- **Fix:** it answers `ReadUnavailable` for an op that it knows to be committed.
- **Test:** `subscription_times_out_at_a_replica_that_lacks_a_committed_op`, which now expects that reason.
- **Cost:** that test no longer reaches the client's own comparison with a commit that it has seen, and no other test does. It now matters only until the replica hears of that commit.
