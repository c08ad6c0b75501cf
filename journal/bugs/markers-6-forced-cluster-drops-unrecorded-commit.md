# `force-new-cluster` dropped a lagging replica's last entry

- **Found by:** An independent tester (a model).
- **Symptom:** It refused, and with `--allow-history-loss` dropped an acknowledged op. Release 0.1.0 does not record its last entry as committed.
- **Cause:** The earlier log ended at the recorded commit number.
- **Fix:** A whole log is committed if another log starts with a later committed entry of the same view.
- **Test:** `required_log::new_cluster_gets_the_unrecorded_commits_of_a_lagging_replica`.
- **Cost:** None.
- **Later:** Entries that nothing confirms [must be named](unconfirmed-ops-need-an-option.md).
