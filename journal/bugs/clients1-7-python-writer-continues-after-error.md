# clients1-7: a writer continues after an error in its binding

- **Found by:** an independent tester (a model).
- **Symptom:** After a `TypeError`, the log of a Python writer had `1, 3`. After the timeout of `asyncio.wait_for` and a repetition, it had `1, 2, 2`.
- **Cause:** Only the errors of the Rust client stopped the writer.
- **Fix:** A writer also stops after an invalid argument in Python, Java and C, after a cancellation or an interrupt in Python, after the end of the
  context of `Append` in Go, and after a Java future was cancelled or failed by its caller.
- **Rejected:** Stopping at a dropped `Append` in Rust, or at `Call.close`. Both are how a program sends an append whose result a later one confirms.
- **Test:** `test_writer_stops_at_an_exception_of_its_caller`, `TestEndedContextStopsWriter`, `testWriterStopsAtAFailureInJava`, and the reproduction
  `clients1-7`.
- **Cost:** None.
