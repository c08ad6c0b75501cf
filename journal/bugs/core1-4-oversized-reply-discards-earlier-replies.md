# core1-4: an oversized reply discarded earlier replies (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** A client pipelined requests with replies of 10 bytes and 9 MB, and retried after a restart. The first call failed with
  `ReplyUnavailable` too.
- **Cause:** The retained replies of `session.rs` must be consecutive, so one that is too large discards the others.
- **Fix:** A typed state machine retains a short error in place of such a reply, so the replies stay consecutive. Its client gets an `Encoding` error with `Executed`.
  Replicas do not compare the retained replies of a typed state, and release 0.2.0 reads that error correctly. For any other state machine, the earlier replies move to a
  second list. A checkpoint stores that list after the empty entry lists of extra manifest pages, which its digest omits. Release 0.2.0 copies such pages, and ignores their content.
- **Rejected:** A marker among the replies, because 0.2.0 compares their bytes, and would send the marker as a reply. Extra entries of the manifest, which 0.2.0 would compare and
  never remove. Keeping the list only in memory was the first fix, and lost it at a restore.
- **Cost:** None without such a reply.
- **Tests:** `oversized_typed_reply_is_an_error_of_an_executed_request`, the tests in `session.rs` and `executor/state.rs`, and the reproductions `core1-4` and `core1-4b`.

## Open: a snapshot without a value

Such a checkpoint has no section digest, so release 0.2.0 compares the hash of its root. It stores no displaced replies, and their retries after a restore fail with `ReplyUnavailable` and `Executed`.
`checkpoint_without_a_value_keeps_the_reply_before_an_oversized_one` is expected to fail. A snapshot avoids the bug if it also writes any value, such as a number.

No fix within the checkpoint is compatible. A replica of 0.2.0 that executes the log writes a root without those replies. One that restores an upgraded replica's checkpoint reports the hash
of that root, and both hashes must be equal. The root's hash covers every byte that the checkpoint holds, so the checkpoint can hold nothing more. A section digest does not help, because 0.2.0 then reports a hash of other bytes.

| Option | Result |
|---|---|
| Store the pages, and omit them from the digest of upgraded replicas | Built. A replica of 0.2.0 that restored them [stopped as diverged](break3-replay-2-attachment-stops-replica-of-release.md), so it is undone. |
| Store them only once every member is upgraded | A replica can return to 0.2.0 afterwards, as the case `rollback` of `break3-replay-2` does. |
| Store them in a second root beside the checkpoint | It is compatible, but was not built. The superblock, the freeing and repair of chunks, the state transfer and backups all know one root, and the messages have no field for another. |
