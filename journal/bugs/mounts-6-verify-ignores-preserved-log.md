# `verify` did not read a preserved log

- **Found by:** An independent tester (a model).
- **Symptom:** It reported an intact directory although the only copy of some ops was damaged. The replica repeated the failed read without a pause.
- **Cause:** `verify` read only the current log, and the replica records no damage before that log.
- **Fix:** `verify` lists the damaged preserved ops. A request whose read of that log has failed waits for its timeout, as for any damaged entry.
- **Test:** `required_log::verification_reports_the_damage_of_a_preserved_log`. No test covers the pause.
- **Cost:** None.
- **Not covered:** No peer repairs that damage. `status` shows it once a read has found it (`status_reports_the_damage_that_a_read_finds_in_a_preserved_log`).
