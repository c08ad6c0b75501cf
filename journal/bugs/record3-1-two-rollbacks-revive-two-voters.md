# record3-1: two rollbacks revived an epoch with two voters

- **Found by:** an independent tester (a model).
- **Symptom:** a cluster grew from two voters to five, and got a rollback tolerance of 2. The first two replicas started from snapshots of
  the first epoch, and acknowledged a record that was later lost.
- **Cause:** the tolerated rollbacks were by themselves a quorum of an earlier epoch. Only an only voter checked that its membership is current.
- **Fix:** two unverified voters also wait for the other replicas of their configuration files. The command refuses a value above 2, unless the
  cluster has had only one epoch and that many disks are no quorum of it.
- **Test:** `directories_of_two_voters_from_before_the_cluster_grew_start_no_view`.
- **Cost:** after both of two voters have restarted, they wait for a configured replica that is down, for its `is_removed`, or for `--trust-disk`.
- **Not covered:** as in [limits-4](limits-4-directory-from-before-growth.md), configuration files that are as old as the directories.
  [epochs-1](epochs-1-tolerance-covers-all-copies.md) has since lowered the limit. An earlier epoch with a tolerance of 0 has smaller quorums than the check assumes.
