# A checkpoint without space blocked the trim behind it

- **Found by:** `full_cluster_restarts_changes_its_view_and_is_freed_by_a_trim`, in about 1 of 16 runs under load.
- **Symptom:** with one of three replicas paused, a full backup repeated "cannot write a checkpoint" and never applied the
  committed trim, so the cluster refused all requests.
- **Cause:** its executor waited at a `Checkpoint` entry before the trim. A full replica unlinks what a replication quorum
  has deleted, but that quorum needed this replica.
- **Fix:** one peer's deletion suffices if full disks stop the cluster, the reserve is exhausted, the checkpoint is blocked,
  the peer's checkpoint is in the replica's committed log, and no divergence is known. Resident segments stay.
- **Test:** `trim_frees_a_replica_whose_checkpoint_does_not_fit_while_another_is_paused`.
- **Cost:** in that state, a replica follows the wrong deletion of a nondeterministic peer whose divergence is undetected.
  [That no longer spreads](adopted-deletion-counts-toward-quorum.md).
- **Rejected:** a state transfer needs space for the same segments as the blocked checkpoint.
- **Still open:** the log can consume the reserve (storage-4). If no replica can write its checkpoint, nothing is freed.
