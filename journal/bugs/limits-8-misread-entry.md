# An entry that was misread during a start was not read again

- **Found by:** an independent tester (a model).
- **Symptom:** the only holder waited until a restart, although its bytes were correct again.
- **Cause:** only a block whose read had returned an error caused another scan.
- **Fix:** while the index has a gap, the scrubber repeats the scan at doubling intervals. A misread chunk had
  been removed from its index; it now keeps its blocks until a copy replaces it.
- **Tests:** `read_errors::entry_that_was_misread_during_open_is_found_again`,
  `read_errors::chunk_that_was_misread_keeps_its_blocks`.
- **Cost:** while a gap lasts, the scans converge to the read rate of the scrubber.
