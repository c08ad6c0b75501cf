# `force-new-cluster` did not join the logs of two lagging replicas

- **Found by:** An independent tester (a model).
- **Symptom:** It refused, and with `--allow-history-loss` dropped ops of one intact chain.
- **Cause:** The earlier log came from one directory.
- **Fix:** It is the longest run of committed entries in all directories together.
- **Test:** `longest_run_joins_overlapping_and_adjacent_ranges`, which covers only the selection.
- **Cost:** None.
