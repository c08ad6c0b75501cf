# core1-4: an oversized reply discarded earlier replies

- **Found by:** an independent tester (a model).
- **Symptom:** A client pipelined requests with replies of 10 bytes and 9 MB, and retried after a restart. The first call failed with
  `ReplyUnavailable` too.
- **Cause:** The retained replies of `session.rs` must be consecutive, so one that is too large discards the others.
- **Fix:** A typed state machine retains a short error in place of such a reply, so the replies stay consecutive. Its client gets an `Encoding` error with `Executed`.
  Replicas do not compare the retained replies of a typed state, and release 0.2.0 reads that error correctly. For any other state machine, the earlier replies move to a
  second list. A checkpoint stores that list after the empty entry lists of extra manifest pages, which its digest omits. Release 0.2.0 copies such pages, and ignores their content.
- **Rejected:** A marker among the replies, because 0.2.0 compares their bytes, and would send the marker as a reply. Extra entries of the manifest, which 0.2.0 would compare and
  never remove. Keeping the list only in memory was the first fix, and lost it at a restore.
- **Cost:** None without such a reply. If a snapshot writes no value, release 0.2.0 compares the whole root. A replica of that release which restores such a checkpoint from an upgraded one
  then computes another digest, and can stop as diverged. That follows from its code, and was not run.
- **Tests:** `oversized_typed_reply_is_an_error_of_an_executed_request`, the tests in `session.rs` and `executor/state.rs`, and the reproductions `core1-4` and `core1-4b`.
