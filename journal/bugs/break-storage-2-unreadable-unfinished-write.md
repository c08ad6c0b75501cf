# break-storage-2: an unreadable unfinished write stops a replica

- **Found by:** an independent tester (a model).
- **Symptom:** A power loss left both blocks of an unacknowledged log write unreadable. Each start exited, also with `--trust-disk`.
- **Cause:** `vsrlog-storage/src/tail.rs` cannot know whether the second block is a sync marker, so it refuses the log.
- **Fix:** The error names `start --discard-unreadable-tail`, which overwrites the unreadable blocks after the last intact record.
- **Why it is not automatic:** An acknowledged record and its marker behind a passing read error look the same, and discarding those [lost commits](limits-1-read-errors-truncate-log.md).
  A marker outside the blocks of any record would tell them apart, at the cost of a new format.
- **Rejected:** Adding this to `--trust-disk`. Operators pass that after ordinary power losses, and it says nothing about read errors.
- **Test:** `discarding_an_unreadable_tail_keeps_all_earlier_records`, and the reproduction `power-7`.
- **An error in that script:** It failed in about one run of four, with the second record in the log. Its fault hit the next write to any log file, which could be
  the zeroing of the spare file, and the record was then written normally. The fault now names the active file.
