# The import skipped the log of a stopped replica

- **Found by:** An independent tester (a model).
- **Symptom:** `import-log` succeeded, and omitted for good what only that replica retained.
- **Cause:** A subscription reports a trim once the replicas that answer have trimmed.
- **Fix:** The import and its replay ask each member, and fail with `LogUnavailable` unless all confirm the trim. A replay above 32 million transfers
  no longer omits results either: the command has no limit, and an automatic import stops.
- **Test:** `disk_format::import_skips_no_op_that_a_stopped_member_may_retain`.
- **Cost:** The import of a trimmed log needs every member.
