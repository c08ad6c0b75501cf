# Read errors let `member replace` remove the last intact copy

- **Found by:** An independent tester (a model).
- **Symptom:** After 5 s of EIO on one history file, its only holder was removed, and `tail` returned 7,000 of 40,000
  records.
- **Cause:** Both replicas recorded the segment as lost, and equal losses waived the check.
- **Fix:** A voter with a lost block is no copy for a removal, whatever the removed member reports. Telling EIO from
  damage would not suffice, because a misread looks like damage.
- **Test:** `member_with_read_errors_is_not_removed_with_the_last_copy`.
- **Cost:** While a block is lost everywhere, each removal needs `--allow-history-loss`.
