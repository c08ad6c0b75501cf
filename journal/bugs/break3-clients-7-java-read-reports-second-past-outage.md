# break3-clients-7: a Java read reports the second of two past outages

- **Found by:** an independent tester (a model).
- **Symptom:** The read failed with a timeout on a healthy cluster, and the next one succeeded. Nothing was lost.
- **Cause:** The repeated fetch of break2-clients-7 can wait on an idle log until the next outage. Go has the same code.
- **Fix:** None. A binding does not learn that a pending fetch has reached a replica.
- **Test:** The reproduction `break3-clients-7`, which is expected to fail.
