# `tail --from OP.N` failed although its records were retained

**Found by.** A review of the fix of [apps-9](apps-9-complete-consumer-gets-trimmed.md).

**How it showed.** The position followed the last record of an op, and a trim removed that op while the command started. It failed with `Trimmed`.

**Cause.** The command reads from the start of the op, and checked the exact position only against the bounds that it had read before.

**Fix.** It checks the exact position again if that first read fails, and continues at the first retained op.

**Test.** `trim_after_the_bounds_were_read_fails_only_if_a_requested_record_is_removed`.

**Cost.** One more read in that race.
