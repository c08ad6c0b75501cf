# A pause of an old standby activated a version for good

- **Found by:** An independent tester (a model).
- **Symptom:** After a pause of 0.5 s the standby exited, and no voter could return to the old binary.
- **Cause:** A standby without a current heartbeat counted as supporting every version.
- **Fix:** Every member must report the version. Any timeout would only lengthen the pause that it takes.
- **Test:** `version_is_activated_after_the_last_member_has_it_and_then_stops_old_binaries`. Its predecessor and the
  simulator's liveness check required an activation while a standby was down.
- **Cost:** A dead standby holds a new version back until it returns or is removed.
