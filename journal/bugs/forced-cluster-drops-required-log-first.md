# On a small disk, `force-new-cluster` dropped a required log and kept an optional one

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** It failed for lack of space, and with `--allow-history-loss` dropped the log before a gap, although omitting the retained log after
  the required ops was enough.
- **Cause:** The order of its two fallbacks.
- **Fix:** It omits the optional log first.
- **Test:** `required_log::new_cluster_on_a_small_disk_omits_the_optional_log_before_a_required_one`.
- **Cost:** None.
