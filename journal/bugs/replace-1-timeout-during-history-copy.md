# `member replace` timed out while the new member copied the history

- **Found by:** `member_with_a_full_disk_is_replaced`, on a saturated core.
- **Symptom:** if the promotion needed the new member's copy, as with a single voter, and that copy took longer than `--timeout-ms`, the command failed. Nothing was lost, and a repetition continued.
- **Cause:** only `member add` restarted its timeout while the copy advanced.
- **Fix:** both commands promote through the same loop.
- **Test:** `replacement_waits_beyond_its_timeout_for_the_copy_of_the_history`.
- **Cost:** a copy that does not advance fails after two timeouts instead of one.
