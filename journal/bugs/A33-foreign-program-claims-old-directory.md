# Another program could claim a directory of 0.1.0

- **Found by:** A reviewer (a model), in the documented limits.
- **Symptom:** A state machine without a validator took over any such directory that had no checkpoint.
- **Cause:** Release 0.1.0 stored no name, and such a state machine accepts every request.
- **Fix:** Partial. The requests of a plain log count only for a state machine with `supports_first_format`. Those of other programs cannot be told apart,
  and a required confirmation would stop the upgrade of every program without a validator.
- **Test:** `data_directories::unnamed_plain_log_is_refused_by_a_state_machine_without_a_validator`.
  `unnamed_typed_service_is_refused_by_a_state_machine_without_a_validator` is expected to fail.
- **Cost:** None.
