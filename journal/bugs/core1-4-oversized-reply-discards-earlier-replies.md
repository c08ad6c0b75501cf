# core1-4: an oversized reply discards earlier replies

- **Found by:** an independent tester (a model).
- **Symptom:** A client pipelined requests with replies of 10 bytes and 9 MB, and retried after a restart. The first call failed with
  `ReplyUnavailable` too.
- **Cause:** The retained replies of `session.rs` must be consecutive, so one that is too large discards the others.
- **Fix:** None yet.
- **Test:** The reproduction `core1-4`, `checker/oversized_reply_discards_earlier_replies.py`.
