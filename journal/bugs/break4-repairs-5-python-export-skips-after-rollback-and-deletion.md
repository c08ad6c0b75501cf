# break4-repairs-5: a Python export skips transfers after Ctrl-C, a rollback and a deletion

- **Found by:** an independent tester (a model).
- **Symptom:** It skipped 20 of 50 transfers without an error.
- **Cause:** After `TrimmedError`, the restarted export continues at the op that it had reached before the rollback. See break3-clients-1.
- **Fix:** None. Once its last transfer is deleted, the export cannot detect a rollback, and failing instead is break2-sessions-2.
- **Test:** The reproduction `break4-repairs-5`, which is expected to fail.
