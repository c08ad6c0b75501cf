# core1-4: an oversized reply discards earlier replies

- **Found by:** an independent tester (a model).
- **Symptom:** A client pipelined requests with replies of 10 bytes and 9 MB, and retried after a restart. The first call failed with
  `ReplyUnavailable` too.
- **Cause:** The retained replies of `session.rs` must be consecutive, so one that is too large discards the others.
- **Fix:** A typed state machine retains a short error in place of such a reply, so the replies stay consecutive. Its client gets an `Encoding` error with `Executed`.
  Replicas do not compare the retained replies of a typed state, and release 0.2.0 reads that error correctly. For any other state machine, the earlier replies stay in memory.
- **Open:** An untyped state machine loses those replies if the answering replica has restored a later checkpoint. The first design put a marker into the checkpoint. But during an
  upgrade, that checkpoint must equal that of 0.2.0 byte for byte, and 0.2.0 would send the marker as a reply. It needs a state format that starts only once all members have it.
- **Cost:** None.
- **Tests:** `oversized_typed_reply_is_an_error_of_an_executed_request`, `reply_before_an_oversized_one_is_retained_until_it_is_acknowledged`, and the reproduction `core1-4`.
  `reply_before_an_oversized_one_survives_a_checkpoint` is expected to fail.
