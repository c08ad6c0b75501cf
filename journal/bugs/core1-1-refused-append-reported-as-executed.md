# core1-1: a refused append is reported as executed

- **Found by:** an independent tester (a model).
- **Symptom:** The log refused an append with `Fenced` or `PositionMismatch`. The reply was lost, and was evicted before the retry. The error then
  said `Executed`, although the record was not in the log.
- **Cause:** `ReplyUnavailable` means that the entry was applied, and the plain log's client passes that on as the execution of the append.
- **Fix:** None yet. The tester's suggestion: Clients whose replies can be refusals should report `ReplyUnavailable` as `Unknown`.
- **Test:** The reproduction `core1-1`, `checker/refused_append_is_reported_as_executed.py`.
