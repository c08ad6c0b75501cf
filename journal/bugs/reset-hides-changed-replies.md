# A restart hid earlier replies from the check of a replay

- **Found by:** an independent tester (a model).
- **Symptom:** after two kills of a sole replica without a checkpoint between them, changed logic turned an acknowledged total of 100 into 93.
- **Cause:** the first view after a restart resets the reply checksum, and the next request overwrote the stored one, which alone covered the earlier replies.
- **Fix:** the stored checksum includes those that resets have discarded since the checkpoint. A checkpoint after each such restart would cost more, and leave a window.
- **Test:** `replay::changed_reply_is_found_although_an_earlier_restart_has_reset_the_checksum`.
