# A wrong minority answered after the timeout for an absent member

- **Found by:** an independent tester (a model).
- **Symptom:** After a crash, with one of three voters absent and no changed executable, the wrong replica answered 186 instead of 200 after 10 s.
- **Cause:** The timeout that ends the wait for a lagging replica after an upgrade applied to every restart.
- **Fix:** The first fix applied the timeout only in an upgrade or beside a replaced disk, where the wrong replica still answered. The timeout is now [deleted](../replay-check.md#one-invariant).
- **Test:** `replay::wrong_minority_does_not_answer_after_a_timeout_without_an_upgrade`, and the two tests `replay_evidence::wrong_minority_does_not_answer_*`.
- **Cost and limits:** A restarted replica whose checkpoint was never confirmed waits for a quorum, also beside peers that answer.
