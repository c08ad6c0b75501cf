# `tail -n` failed for records that are retained

**Found by.** An independent tester (a model).

**How it showed.** Under a retention, 20 of 30 runs failed with `Trimmed`.

**Cause.** The search and the first read started at bounds that had moved since.

**Fix.** Both continue at the first op that the error names, unless a record has been printed or `--from` names the
start.

**Test.** `trim_after_the_bounds_were_read_fails_only_if_a_requested_record_is_removed`.
