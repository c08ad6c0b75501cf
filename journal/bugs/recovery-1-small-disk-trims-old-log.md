# A small disk trimmed the log of 0.1.0 at the first start

- **Found by:** An independent tester (a model).
- **Symptom:** 10 of 18 million transfers had no timestamp after `import-log`.
- **Cause:** The retention is at most an eighth of the usable space, and the first write applied that.
- **Fix:** See [operator-11](operator-11-import-trims-its-source.md).
- **Test:** `disk_format::log_of_format_1_is_trimmed_only_after_its_import` and `trimming::required_ops_are_not_trimmed_and_do_not_fill_the_log`.
- **Cost:** See [operator-11](operator-11-import-trims-its-source.md).
