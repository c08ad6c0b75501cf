# The reset of a required log without a recorded commit forgot its unconfirmed ops

- **Found by:** reading the code (a model).
- **Cause:** Release 0.1.0 never records its last entries as committed. If a log had only such entries, its reset wrote no `preserved-log` file, which is the only record of them.
  An import could then omit those ops without an error.
- **Fix:** The file is written for any required log with entries. Without a committed op it keeps no segment, and is deleted once its first op is no longer required.
- **Test:** `reset_of_a_required_log_without_a_commit_records_its_unconfirmed_ops`.
