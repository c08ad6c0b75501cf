# bindings-5: a summary has the log time 0 in C, Go and Java

- **Found by:** an independent tester (a model).
- **Symptom:** `getSummary` always returned the time 0.
- **Cause:** The C library dropped the time of the reply.
- **Fix:** It sets `timestamp_ns`.
- **Test:** `TestTransfersExecuteOnceAndInOrderAcrossFailover`, and the reproduction `bindings-5`.
- **Cost:** None.
