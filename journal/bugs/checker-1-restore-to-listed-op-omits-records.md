# `restore --to-op` with the op that `backup list` printed gave an empty cluster

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** In the backup of a restored or formed cluster, the listed checkpoint had an op that never existed. A restore to it, or to any op in
  the cluster's gap, succeeded and kept an earlier state.
- **Cause:** `backup list`, `backup create`, `inspect` and `force-new-cluster` printed stored ops, while `--to-op` took original ones. `to_stored_op`
  returned an op in a gap unchanged, which made it the stored op of an unrelated entry.
- **Fix:** Those commands and their library calls return original ops, and `backup list` names the skipped ones. `--to-op` refuses an op in a gap.
  Elsewhere, as in `inspect --from-op` and `--skip-ops`, such an op stands for its nearest neighbor within the range.
- **Test:** `printed_ops_of_a_restored_cluster_are_those_that_restore_accepts`.
- **Cost:** None. `status` and the metrics still show the protocol's numbers, which differ only for a checkpoint before the last gap. `--to-op` refuses those.
