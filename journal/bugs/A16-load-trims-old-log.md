# A load before the import trimmed the log of 0.1.0

- **Found by:** A reviewer (a model), in the documented limits.
- **Symptom:** Timestamps and discarded transfers were lost unless the operator imported before the load.
- **Cause:** Nothing kept the ops from the trim.
- **Fix:** See [operator-11](operator-11-import-trims-its-source.md).
- **Test:** `disk_format::log_of_format_1_is_trimmed_only_after_its_import` and `trimming::required_ops_are_not_trimmed_and_do_not_fill_the_log`.
- **Cost:** See [operator-11](operator-11-import-trims-its-source.md).

## Declined transfers that 0.1.0 itself discarded

- **Symptom:** An export omitted them without an error.
- **Cause:** An op counted as complete if every successful transfer was stored.
- **Fix:** For an export, it counts as complete only if it is imported, or if every submitted transfer is stored. Past balances keep the old rule.
- **Test:** `export_reports_a_discarded_transfer_that_was_declined`.
- **Cost:** False alarms. A checkpoint of 0.1.0 is the same whether an item was a repetition, out of the window, or declined and then discarded, so no exact rule exists.
  After any of those, an export of ops that are not imported needs `--allow-incomplete`. The tests whose fixtures have repetitions now expect that error, and check the same rows with the option.
