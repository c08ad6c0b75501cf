# Unconfirmed entries of 0.1.0 were omitted without consent

- **Found by:** A review of the documented limits (a model).
- **Symptom:** `import-log`, backups and `force-new-cluster --allow-history-loss` succeeded without a lagging replica's last entries.
- **Cause:** After a view change within the gap, nothing shows whether those entries were committed, and unknown was treated as absent.
- **Fix:** Each command fails with the ops until `--skip-ops` names them. A preserved log already stores its head, so the replica reports them in its
  status, also after a restart. A backup fails before it saves its catalog, or its repetition would succeed.
- **Rejected:** Importing them. If a view change discarded them, the history would get transfers that never executed.
- **Tests:** `status_names_the_unrecorded_commits_of_a_view_that_the_primary_has_forgotten`, `new_cluster_omits_unconfirmed_ops_only_if_they_are_named`,
  `backups_drop_an_unconfirmed_suffix_of_an_earlier_view_before_a_gap` and `import_omits_unconfirmed_ops_only_if_they_are_named`.
- **Cost:** The option is also needed for entries that a view change did discard, and the automatic import stops at them.
