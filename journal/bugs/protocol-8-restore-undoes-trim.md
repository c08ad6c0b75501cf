# A restore undid an acknowledged trim (protocol-8)

- **Found by:** An independent tester (a model).
- **Symptom:** Trimmed records returned in the restored cluster.
- **Cause:** The restored cluster replayed the trim against the gap that the restore had just made, and refused a bound within it as `LostHistory`.
  That bound was beyond the end of the log, or named entries that were not recorded as committed and so got new ops.
- **Fix:** An entry that kept its op ignores later gaps. A gap also stores which entries were renumbered, and `ApplyContext::resolve_op` renumbers the ops
  that those entries name. Ignoring the gap would not suffice for them: the old bound is below their new ops, so it would trim too little.
- **Compatibility:** A gap of an earlier release lacks the new field and keeps the old rule, because one replica may have a checkpoint from after such a trim
  while another replays it.
- **Test:** `restore_keeps_a_trim_whose_bound_is_in_its_gap`.
- **Cost:** Two ops per gap in each checkpoint.
