# break3-clients-2: Java's callback pool takes every thread of the process

- **Found by:** an independent tester (a model).
- **Symptom:** With 5,000 calls in flight whose callbacks shared a lock, it reached a limit of 1,024 threads. The fix of break2-clients-1 caused this.
- **Cause:** A standing queue added threads although they gained nothing.
- **Fix:** The age of the queue adds at most 256 threads. Further ones need a queue that does not advance.
- **Test:** The reproduction `break3-clients-2`.
- **Cost:** Callbacks that need more threads than that delay results.
