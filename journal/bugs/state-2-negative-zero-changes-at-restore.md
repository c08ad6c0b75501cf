# A negative decimal zero changed the state at a restart

- **Found by:** an independent tester (a model).
- **Symptom:** A replica that restored `-0.00` as `0.00` replayed later requests with other results.
- **Cause:** The [fix of a refused checkpoint](apps-negative-decimal-zero.md) stored the zero without its sign, while the running state kept it.
- **Fix:** That fix is undone, for messages too.
- **Test:** `decimal_zero_that_would_lose_its_sign_is_refused` in `crates/vsrlog-core/tests/typed_replicas.rs`.
- **Cost:** Such a state stops the replicas at their next checkpoint again, with the log complete.
