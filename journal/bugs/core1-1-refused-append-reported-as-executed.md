# core1-1: a refused append is reported as executed

- **Found by:** an independent tester (a model).
- **Symptom:** The log refused an append with `Fenced` or `PositionMismatch`. The reply was lost, and was evicted before the retry. The error then
  said `Executed`, although the record was not in the log.
- **Cause:** `ReplyUnavailable` means that the entry was applied, and the plain log's client passes that on as the execution of the append.
- **Fix:** The clients of the plain log, the ledger and typed state machines report a missing reply as `ClientError::ReplyDropped`, whose outcome is `Unknown`.
  An untyped `Client` keeps `Executed`, because it returns a refusal as an ordinary reply too.
- **Cost:** Such a caller must find out whether a request that did execute has executed.
- **Tests:** `missing_reply_means_executed_only_for_a_client_that_knows_no_refusals`, and the reproduction `core1-1`.
