# clients3x-6: a polling Go subscriber gets no error during an outage

- **Found by:** an independent tester (a model).
- **Symptom:** `NextBatch` with a short context never returned the timeout of the client.
- **Cause:** See break2-clients-7.
- **Fix:** That of break2-clients-7.
- **Test:** The reproduction `clients3x-6`.
- **Cost:** See break2-clients-7.
