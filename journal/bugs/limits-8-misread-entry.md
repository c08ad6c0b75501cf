# An entry that was misread during a start was not read again

- **Found by:** an independent tester (a model).
- **Symptom:** the only holder waited until a restart, although its bytes were correct again.
- **Cause:** only a block whose read had returned an error caused another scan.
- **Fix:** while the index has a gap, the scrubber repeats the scan at doubling intervals.
- **Tests:** `read_errors::entry_that_was_misread_during_open_is_found_again`.
- **Cost:** while a gap lasts, the scans converge to the read rate of the scrubber.
