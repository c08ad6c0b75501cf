# `tail -n` failed at random under a retention by age

**Found by.** An independent tester (a model).

**How it showed.** With `--max-age 3s`, `tail -n 1000` failed 19 of 60 times.

**Cause.** [An earlier fix](tail-overtaken-by-retention.md) failed whenever a trim might have removed a selected record.

**Fix.** Before its first output, `-n` reads new bounds and adds the new records to its selection. It does not repeat the whole
search, which each trim could overtake. `--follow` continues at the first op, and fails if a record appended after its start is gone.

**Test.** `trim_after_the_bounds_were_read_fails_only_if_a_requested_record_is_removed`, which expected the failure.

**Cost.** Two more reads for each trim that overtakes the command.
