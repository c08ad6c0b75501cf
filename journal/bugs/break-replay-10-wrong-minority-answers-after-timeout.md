# A wrong minority answered after the timeout for an absent member

- **Found by:** an independent tester (a model).
- **Symptom:** After a crash, with one of three voters absent and no changed executable, the wrong replica answered 186 instead of 200 after 10 s.
- **Cause:** The timeout that ends the wait for a lagging replica after an upgrade applied to every restart.
- **Fix:** It applies only if the executable of this replica has changed, or if a running peer reports a changed or unrecorded one.
- **Test:** `replay::wrong_minority_does_not_answer_after_a_timeout_without_an_upgrade`.
- **Cost and limits:** If an upgrade or a replaced disk coincides with the crash and the absent member, the wrong replica still answers after 10 s. The running replicas cannot distinguish that from a changed encoding.
