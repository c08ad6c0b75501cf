# A failed `set-rollback-tolerance` stored the value

- **Found by:** a model, from a test that failed under load.
- **Symptom:** right after two of five members had stopped, the command failed with an unknown outcome, and the membership had the new value.
- **Cause:** the primary counts a stopped member until its suspicion timeout. Only the client's confirmation noticed it, after the change.
- **Fix:** the client proposes the change only once the members that must confirm it have answered.
- **Test:** `rollback_tolerance_is_not_stored_before_the_primary_notices_stopped_members`.
- **Cost:** one status query per member.
- **Limit:** a member can still fail between its answer and its write. The error then says that the command may have executed.
