# break6-streams-5: a polled export stalls after its consumed op is deleted

- **Found by:** an independent tester (a model).
- **Symptom:** At 1 Mbit/s, each call was cancelled after 0.2 s. The export returned nothing, and no error.
- **Cause:** The fix of clients3x-5 read the log entry of that op, and a cancellation discarded the read.
- **Fix:** That read is gone. See [the last deleted transfer](../last-deleted-transfer.md).
- **Test:** The reproduction `break6-streams-5`.
