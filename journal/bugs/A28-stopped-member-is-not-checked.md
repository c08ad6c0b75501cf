# A stopped member was removed with the last copies of the history

- **Found by:** A model that read the documented limits.
- **Symptom:** The removal of a stopped member was never checked.
- **Cause:** That of `operator-1`.
- **Fix:** That of `operator-1`. If the voters have lost a block, or an evicted object is damaged, the removed member
  must also have reported the same loss or eviction.
- **Test:** `stopped_member_that_may_have_a_lost_block_is_not_removed`,
  `voters_without_the_whole_history_allow_no_stop_and_no_removal`.
- **Cost:** With a lost block, a dead member needs `--allow-history-loss`, unless this boot of the primary has heard it
  report that loss.
