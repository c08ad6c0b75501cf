# break6-streams-1: an idle subscription on a slow link downloads one entry without end

- **Found by:** an independent tester (a model).
- **Symptom:** At 3 Mbit/s with a timeout of 2 s, it received 10.8 MB in 30 s without a record, and then timed out.
- **Cause:** The fix of clients3x-2 read the entry before the start, which had 1 MB, and began that read again after each timeout.
- **Fix:** The [anchor reads](../positions-after-rollback.md#anchors) are undone. No release had them.
- **Cost:** clients3x-2 and break4-repairs-5b are open again.
- **Test:** The reproduction `break6-streams-1`.
