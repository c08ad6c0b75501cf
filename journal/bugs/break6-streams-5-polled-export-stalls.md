# break6-streams-5: a polled export stalls after its consumed op is deleted

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** At 1 Mbit/s, each call was cancelled after 0.2 s. The export returned nothing, and no error.
- **Cause:** The fix of clients3x-5 reads the log entry of that op, and a cancellation discards the read.
- **Not fixed, because:** It was found late, and one longer call ends it. The export could keep that read, as it keeps its pages.
- **Test:** The reproduction `break6-streams-5`, which is expected to fail.
