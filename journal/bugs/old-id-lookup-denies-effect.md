# The error of an executed batch ended with "the call had no effect"

- **Found by:** an independent tester (a model).
- **Symptom:** "op 4 executed the batch, but the lookup of its ids outside the id window failed: the client is closed; the call had no effect". `get_execution` was correct.
- **Cause:** the message included that of the lookup unchanged, as in [history-3](history-3-failed-deletion-claims-no-effect.md).
- **Fix:** both convert the later step's error with `into_later_cause`.
- **Second fix (J9):** the fixed text of `QueueFull` or `NotPermitted` still had those words, followed by "the command may have executed". `UnknownOutcome` now
  omits them, and Python raises the class of its cause.
- **Tests:** `failed_lookup_of_an_old_id_does_not_deny_the_effect_of_its_batch` and `error_of_a_later_step_does_not_deny_the_effect`.
