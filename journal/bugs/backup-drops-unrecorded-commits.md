# Offline backups dropped the last entry of a lagging replica before a gap

- **Found by:** The script of markers-4, once `restore` kept the log before a gap.
- **Symptom:** The transfers of that op had no timestamps after `restore` and `import-log`.
- **Cause:** 0.1.0 never records its last entry as committed. The next backup discarded that unconfirmed suffix, and a later backup of the lagging
  replica copied only up to its recorded commit.
- **Fix:** As in `force-new-cluster`, a committed entry confirms all earlier ones of its view.
- **Test:** `required_log::offline_backups_keep_the_unrecorded_commits_of_a_lagging_replica_in_either_order`, and
  `backups_drop_an_unconfirmed_suffix_of_an_earlier_view_before_a_gap` for entries that a view change has discarded.
- **Cost:** A backup of a lagging replica may read one piece of the log.
- **Later:** Entries that nothing confirms [must be named](unconfirmed-ops-need-an-option.md).
