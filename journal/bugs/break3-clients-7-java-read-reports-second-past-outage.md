# break3-clients-7: a Java read reports the second of two past outages

- **Found by:** an independent tester (a model).
- **Symptom:** The read failed with a timeout on a healthy cluster, and the next one succeeded. Nothing was lost.
- **Cause:** The repeated fetch of break2-clients-7 can wait on an idle log until the next outage. Go has the same code.
- **Fix:** The repeated fetch has the flag `RETURN_ON_PROGRESS`, so it ends without items once a replica answers or reports an idle log. The next fetch is a first one again.
- **Cost:** None. As before, a read reports a timeout if the cluster was unavailable for a whole timeout after the previous read, even if it is available again.
- **Tests:** The reproduction `break3-clients-7`. `break2-clients-7`, `clients1-10` and `clients3x-6` still pass.
