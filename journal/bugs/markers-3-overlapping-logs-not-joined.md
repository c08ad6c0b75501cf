# `force-new-cluster` did not join the logs of two lagging replicas

- **Found by:** An independent tester (a model).
- **Symptom:** It refused, and with `--allow-history-loss` dropped ops of one intact chain.
- **Cause:** The earlier log came from one directory.
- **Fix:** The runs of committed entries come from all directories together.
- **Test:** `required_log::new_cluster_gets_each_required_op_that_is_intact_in_any_directory` and `runs_join_overlapping_and_adjacent_ranges`.
- **Cost:** None.
