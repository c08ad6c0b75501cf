# `member remove` dropped the only copies of unarchived history

- **Found by:** An independent tester (a model).
- **Symptom:** With the archive down, six disks were replaced and three members removed. `tail` then returned 0 of
  30,000 records.
- **Cause:** The background copy began at the budget, whether or not the archive had the earlier segments. Those that a
  transfer had fetched were never entered in the holdings.
- **Fix:** The budget exempts only archived segments. The others are copied if a peer reports them, and entered if their
  file exists. Without either they are left alone, because after a move of the archive every replica would otherwise
  download all of it.
- **Test:** `replaced_disks_copy_unarchived_history_beyond_the_budget`.
- **Cost:** During an outage of the archive, a new disk exceeds the budget as the old ones do.
