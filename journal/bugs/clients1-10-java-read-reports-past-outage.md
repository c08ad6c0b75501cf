# clients1-10: a Java read reports an outage that is over

- **Found by:** an independent tester (a model).
- **Symptom:** `nextBatch()` failed at once with `TIMEOUT` on a healthy cluster that had a record for it.
- **Cause:** `Subscription.java` keeps the fetch of a wait that has ended. By its code, Go's `fillBuffer` does the same.
- **Fix:** None yet.
- **Test:** The reproduction `clients1-10`, `writer/java_read_reports_past_outage.py`.
