# clients5-5: a statement that times out while it closes its period has no timeout kind

- **Found by:** an independent tester (a model).
- **Symptom:** The quorum was lost during `get_statement(to_time_ns=now)`, and Python raised a bare `vsrlog.Error` instead of `CallTimeoutError`.
- **Cause:** `confirm_time_passed` returns the operator commands' errors `NoQuorum` and `NoPrimary`, which the bindings map to their default kind.
- **Fix:** `search_past_time` converts both to `CallError::Timeout` with `NotExecuted`, for every language.
- **Cost:** The message no longer names the primary and its view.
- **Test:** The reproduction `clients5-5`.
