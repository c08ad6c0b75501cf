# limits-4: a directory from before the cluster grew split it

**Found by** an independent tester (a model).

**Symptom.** A cluster grew from one voter to three. Replica 0 started from its initial directory while its peers were paused, and acknowledged appends to an empty log.

**Cause.** The stored membership had one voter, which is a quorum by itself.

**Fix.** `replica/sole_voter.rs`: a restarted only voter does not vote until every other replica in its configuration file has sent a message without a later epoch.
That includes standbys, which may have been promoted since the copy.

**Test.** `directory_from_before_the_cluster_grew_starts_no_view_alone`.

**Cost.** An only voter that restarts while a configured replica is down waits for it, for its `is_removed`, or for `--trust-disk`.

**Not fixed.** If the configuration file is as old as the directory, the replica has no evidence of any peer, and starts alone. No fix exists while its peers are unreachable:
it has the same files and receives the same messages as at the cluster's first start, when it had to serve. `directory_and_configuration_from_before_the_cluster_grew_start_no_view` is expected to fail.
