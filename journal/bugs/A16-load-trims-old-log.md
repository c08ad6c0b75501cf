# A load before the import trimmed the log of 0.1.0

- **Found by:** A reviewer (a model), in the documented limits.
- **Symptom:** Timestamps and discarded transfers were lost unless the operator imported before the load.
- **Cause:** Nothing kept the ops from the trim.
- **Fix:** See [operator-11](operator-11-import-trims-its-source.md).
- **Test:** `disk_format::log_of_format_1_is_trimmed_only_after_its_import` and `trimming::required_ops_are_not_trimmed_and_do_not_fill_the_log`.
  `export_reports_a_discarded_transfer_that_was_declined` is expected to fail.
- **Cost:** See [operator-11](operator-11-import-trims-its-source.md). If 0.1.0 itself has trimmed and discarded only declined transfers, no counter shows that.
