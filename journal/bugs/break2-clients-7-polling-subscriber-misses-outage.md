# break2-clients-7: a polling Java subscriber gets no error during an outage

- **Found by:** an independent tester (a model).
- **Symptom:** `nextBatch(Duration.ZERO)` returned only empty lists. The fix of clients1-10 caused this. Go had the same code.
- **Cause:** Every timeout that arrived between two polls was discarded.
- **Fix:** Only one is discarded. The timeout of the repeated fetch is reported.
- **Rejected:** Discarding by age needs a threshold, and hides the outage from a caller that polls less often.
- **Test:** The reproductions `break2-clients-7`, `clients1-10` and, for Go, `clients3x-6`.
- **Cost:** After an outage of over two timeouts, one read can report it although it is over. That loses nothing.
