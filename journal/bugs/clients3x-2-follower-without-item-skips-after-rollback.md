# clients3x-2: a follower without an item skips items after a rollback of all disks

- **Found by:** an independent tester (a model).
- **Symptom:** `tail --follow --last 0` and `export --follow --from-time` stayed open across a rollback to before their start, and printed only the
  items from that op on.
- **Cause:** A stream compares its last item, and this one has none. Its start is a bare position, as in caveats-6.
- **Fix:** When a stream without an item finds none, a task reads the timestamp of the log entry before its start. After a new connection, the stream reads that entry
  again, and fails with `RolledBack` if it differs or is missing. All clients share this code. See [anchors](../positions-after-rollback.md#anchors).
- **Cost:** One read of up to 512 KiB of entries, or one larger entry, for each such stream, and one more for each new connection. A client makes one of the first kind at a time.
- **Limit:** A stream that has had no answer yet has only a bare position, as in caveats-6. So has one whose entry the write-ahead log has trimmed.
- **Tests:** `subscription_without_a_record_fails_only_if_a_rollback_precedes_its_start`, `watch_without_an_event_fails_only_if_a_rollback_precedes_its_start`,
  and the reproductions `clients3x-2` and `clients3x-2b`.
