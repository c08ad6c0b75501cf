# clients3x-2: a follower without an item skips items after a rollback of all disks

- **Found by:** an independent tester (a model).
- **Symptom:** `tail --follow --last 0` and `export --follow --from-time` stayed open across a rollback to before their start, and printed only the
  items from that op on.
- **Cause:** A stream compares its last item, and this one has none. Its start is a bare position, as in caveats-6.
- **Fix:** None. A check that the log is shorter than the start misses a log that has grown again, and a start in the future is valid.
- **Failed attempt:** Each such stream read the log entry before its start, and compared it after each new connection. That detected the rollback, but
  [stalled streams after an ordinary restart](../positions-after-rollback.md#anchors), so it was undone.
- **Tests:** The reproductions `clients3x-2` and `clients3x-2b`, which are expected to fail.
