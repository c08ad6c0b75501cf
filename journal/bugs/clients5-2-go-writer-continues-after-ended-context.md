# clients5-2: a pipelined Go writer continues after an ended context

- **Found by:** an independent tester (a model).
- **Symptom:** `writer.StartAppend(record).Wait(ctx)` was cancelled, the program repeated the append, and the log had the record twice.
- **Cause:** The fix of clients1-7 stopped the writer only in `Append`.
- **Fix:** `Call.Wait` stops the writer of its append.
- **Cost:** A program that polls such a call with `Wait` now stops its writer. It must use `Done`.
- **Test:** The reproduction `clients5-2`.
