# clients1-7: a Python writer continues after an error

- **Found by:** an independent tester (a model).
- **Symptom:** After a `TypeError` in the second of three appends, the log had `1, 3`. After a timeout of `asyncio.wait_for` and a repetition, it had
  `1, 2, 2`.
- **Cause:** `python/vsrlog/writer.py` converts a batch before it gets a number, and a dropped `Append` never sets `has_failed`.
- **Fix:** None yet.
- **Test:** The reproduction `clients1-7`, `writer/python_writer_continues_after_error.py`.
