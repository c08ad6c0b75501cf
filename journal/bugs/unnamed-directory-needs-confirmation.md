# A state machine without a validator claimed another program's directory of 0.1.0

- **Found by:** A review of the documented limits (a model).
- **Symptom:** It replayed the other program's requests and stored its own name, after which the owner could not start.
- **Cause:** Without a checkpoint, only the requests can identify the owner, and accepting all of them counted as recognizing them.
- **Fix:** `check_data` also gets a request that belongs to no program. If it accepts that, the start fails without `--adopt-directory`. Testing for a
  validator instead would misjudge wrappers, and state machines that replace `check_data`.
- **Tests:** `unnamed_typed_service_is_refused_by_a_state_machine_without_a_validator` and
  `state_machine_without_a_validator_adopts_its_unnamed_directory_with_the_option`.
- **Cost:** One option at the first start of such a program after the upgrade.
