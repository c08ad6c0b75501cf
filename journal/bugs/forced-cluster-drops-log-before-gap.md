# `force-new-cluster` could not keep a required log before a gap

- **Found by:** A review of the documented limits (a model).
- **Symptom:** It needed `--allow-history-loss`, and then dropped a lagging replica's log, or all intact entries before a damaged one.
- **Cause:** A new cluster had one contiguous log.
- **Fix:** It first writes each intact run of earlier required entries. The reset that starts the next log then preserves that run, as in a state
  transfer.
- **Test:** `required_log::new_cluster_gets_the_required_log_before_a_gap`,
  `pending_import::force_new_cluster_refuses_a_damaged_log_before_the_import` and
  `pending_import::force_new_cluster_keeps_all_three_intact_parts_of_a_damaged_log`.
- **Cost:** Those entries are read twice.
