# bindings-2: Java callbacks deadlock every client

- **Found by:** an independent tester (a model).
- **Symptom:** Callbacks that joined a lookup inside `computeIfAbsent` stopped every future of the JVM.
- **Cause:** One `ForkJoinPool` completed all futures. It counts a thread that is blocked on a monitor as active, so the awaited completion stayed in
  its queue.
- **Fix:** `CallbackPool` adds a thread whenever its queue has not advanced for 10 ms, whatever blocks it. There are three pools, so that growth is
  rarely needed: for ordinary calls, for calls that a callback has started, and for calls that a thread waits for.
- **Rejected:** Completing the future on the thread that joins it. That misses `thenCompose` and `allOf`, and runs callbacks under the lock of that
  thread.
- **Test:** `testCallbacksMayWaitUnderALock`, and the reproduction `bindings-2`.
- **Cost:** Three idle threads in each JVM. The rate of the Java client was not measured again.
