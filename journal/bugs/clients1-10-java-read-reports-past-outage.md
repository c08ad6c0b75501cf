# clients1-10: a Java read reports an outage that is over

- **Found by:** an independent tester (a model).
- **Symptom:** `nextBatch` failed at once with a timeout, on a healthy cluster that had a record for it.
- **Cause:** The fetch of an earlier wait had continued, and had timed out unobserved. Go had the same code.
- **Fix:** A read that begins after such a timeout starts a new fetch.
- **Test:** The reproduction `clients1-10`. Go has no test of its own.
- **Cost:** A caller that polls with short waits learns of an outage after two timeouts. See break2-clients-7.
