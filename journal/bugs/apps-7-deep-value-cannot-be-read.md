# A value that a request may hold cannot be read

- **Found by:** an independent tester (a model).
- **Symptom:** An answer that wrapped a request of 128 levels in a `Vec` failed as nested too deeply.
- **Cause:** Replies had the depth limit of requests.
- **Fix:** Replies and answers may have twice that depth, and the sender verifies them to that depth.
- **Test:** `reply_may_contain_the_deepest_request` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** A client's decoder may use twice the stack. A deeper part of a state still cannot be an answer.
