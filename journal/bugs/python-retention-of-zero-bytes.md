# Python's `set_retention(max_bytes=0)` removed every record

- **Found by:** an independent tester (a model).
- **Symptom:** the call succeeded, although the command refuses 0 and Python refuses `max_age=0`. A caller who meant no limit lost the log.
- **Cause:** the binding checked only the age.
- **Fix:** it raises `ValueError`.
- **Test:** `test_retention_of_zero_bytes_is_refused`.
