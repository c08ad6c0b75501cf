# clients4-2: a Python exit handler finds its client closed (open)

- **Found by:** an independent tester (a model).
- **Symptom:** a handler that was registered before the first `connect`, such as that of `logging`, gets `ClosedError` from `append`. The error is correct: the call has no effect.
- **Cause:** `weakref.finalize` closes the sessions in an exit handler, and later handlers run first.
- **Fix:** none was attempted. No Python code runs between the last handler and the interpreter's finalization, in which a daemon thread that is still in a call aborts the process.
- **Test:** `test_exit_handler_from_before_connect_can_append` is expected to fail.
