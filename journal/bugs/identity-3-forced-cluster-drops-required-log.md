# `force-new-cluster` dropped a required log (identity-3, identity-4)

- **Found by:** An independent tester (a model).
- **Symptom:** The command reported no loss, and the export had 0 of 40,000 transfers. They were in the log of a lagging replica (3), or before a damaged entry (4).
- **Cause:** It kept one chain of entries, and never compared its start with the ops that the checkpoint requires.
- **Fix:** It refuses to omit a required op that a directory has not trimmed, unless `--allow-history-loss` is passed.
- **Tests:** `survivors::new_cluster_is_refused_if_a_gap_follows_the_required_log_of_a_lagging_replica` (3), and
  `pending_import::force_new_cluster_refuses_a_damaged_log_before_the_import` (4).
- **Cost:** A program whose state machine writes its own chunks must call `Survivors::with_state_machine`, or its whole log counts as required.
- **Remaining limit:** The new cluster has one contiguous log. With the option, it also loses the intact ops before the gap or the damage. The old directories keep them.
- **Later:** It now [keeps one run of those ops](forced-cluster-drops-log-before-gap.md).
