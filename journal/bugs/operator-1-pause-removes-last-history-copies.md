# A pause of 0.5 s let `member remove` remove the last copies of the history

- **Found by:** An independent tester (a model).
- **Symptom:** Three old members were paused while the command waited for the copy. All were removed, and `tail`
  returned 0 of 4,000 records.
- **Cause:** The primary checked only removed members that were linked at that instant, and the command retries every 10
  ms.
- **Fix:** `find_history_holders` counts the remaining voters whose current reports cover the newest checkpoint. A
  removal needs R of them, whatever the removed member says.
- **Test:** `silent_member_with_the_last_copy_is_removed_only_if_the_loss_is_allowed`.
  `dead_member_is_replaced_before_its_successor_has_copied_the_history` guards the ordinary replacement.
- **Cost:** A member whose disk is gone with the last copy is removed only with `--allow-history-loss`. The heartbeat
  has another layout.
- **Failed attempt:** Four more 8-byte fields in the heartbeat failed
  `entry_point_with_slow_links_rarely_delays_the_clients_of_another` on its link of 100 kB/s. Segment numbers now take 6
  bytes each, so the size is unchanged.
