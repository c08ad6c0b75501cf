# clients3x-2: a follower without an item skips items after a rollback of all disks

- **Found by:** an independent tester (a model).
- **Symptom:** `tail --follow --last 0` and `export --follow --from-time` stayed open across a rollback to before their start, and printed only the
  items from that op on.
- **Cause:** A stream compares its last item, and this one has none. Its start is a bare position, as in caveats-6.
- **Fix:** None yet. A check that the log is shorter than the start misses a log that has grown again, and a start in the future is valid. The stream
  would have to read and compare the entry before its start.
- **Test:** The reproduction `clients3x-2`, which is expected to fail.
