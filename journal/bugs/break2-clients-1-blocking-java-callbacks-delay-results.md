# break2-clients-1: blocking Java callbacks delay the results of all clients

- **Found by:** an independent tester (a model).
- **Symptom:** At 2,000 callbacks a second that each blocked for 100 ms, another client got its result after 9 s. The fix of bindings-2 caused this.
- **Cause:** The pool added a thread only if no task had started for 10 ms, and a growing queue still starts tasks.
- **Fix:** It adds a thread every 10 ms while the oldest task has waited that long. The delay was then 0.4 s.
- **Rejected:** Counting blocked workers by their thread state misses those that block in I/O.
- **Test:** The reproduction `break2-clients-1`.
- **Cost:** A long pause of the JVM can add a thread, which ends after 60 s without work.
