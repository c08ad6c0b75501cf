# A malformed query overflows the stack

- **Found by:** an independent tester (a model).
- **Symptom:** 1,000,000 zero bytes, sent as a recursive query type, aborted two of three replicas.
- **Cause:** Any input without the current suffix went to the `postcard` decoder of 0.1.0, which has no limits.
- **Fix:** Queries and admission accept only the current encoding. The old decoder serves only entries of the log, through `get_replay_validator`.
- **Test:** `deeply_nested_input_is_refused_in_both_encodings` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** A wrapper of a typed state machine must forward one more method.
