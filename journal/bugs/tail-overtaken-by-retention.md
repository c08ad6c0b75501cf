# `tail -n` printed too few records

**Found by.** The reproduction of reports-8, on an overloaded machine.

**How it showed.** A slow `tail -n` under a retention printed too few records, and exited with 0.

**Cause.** The fix of [reports-8](reports-8-tail-trimmed.md) continued at the new first op, but kept the old last op.

**Fix.** `-n` fails with `Trimmed` if the search finds too few records after a trim, or if its first record is removed before
it is printed. Plain `tail` reads the last op again when it advances its start.

**Test.** `trim_after_the_bounds_were_read_fails_only_if_a_requested_record_is_removed`. It replaces a test that expected the
short output.

**Cost.** `-n` with a count above the number of retained records also fails if a trim occurs meanwhile, because the number of
removed records is unknown. [capacity-3](capacity-3-tail-count-fails.md) replaced these failures.
