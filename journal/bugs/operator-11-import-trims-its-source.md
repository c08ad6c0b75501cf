# The import made the cluster trim the log that it was reading

- **Found by:** An independent tester (a model).
- **Symptom:** The documented upgrade lost 4.16 of 16.9 million transfers, with exit code 0.
- **Cause:** The imports started a checkpoint, and nothing kept the unread ops from its trim.
- **Fix:** `StateMachine::get_last_required_op` suspends trimming. The ledger derives it from its saved checkpoint, so it holds from the first write of
  each boot, and ends only with a checkpoint that has the whole import or a deletion of those ops. Meanwhile `max_log_size_mib` limits only the
  entries after the checkpoint, and a full backup does not replace by a state transfer a log that reaches further back than the primary's.
- **Test:** `disk_format::log_of_format_1_is_trimmed_only_after_its_import` and `trimming::required_ops_are_not_trimmed_and_do_not_fill_the_log`.
- **Cost:** Without an import, the log grows until the disk is full. An import of timestamps is still admitted then. One of whole batches is not,
  because it could spend the reserve that a deletion needs.
