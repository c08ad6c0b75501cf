# bindings-3: a full heap ends a Java client

- **Found by:** an independent tester (a model).
- **Symptom:** After one `OutOfMemoryError`, no future of the client completed again, although its calls executed.
- **Cause:** The dispatcher allocated outside its `try` block and in its handler, and died.
- **Fix:** The dispatcher keeps the native completion and repeats its step. The pools wait on monitors, which allocate nothing on the heap, and repeat
  a completion that has failed.
- **Test:** The reproduction `bindings-3`.
- **Cost:** None.
