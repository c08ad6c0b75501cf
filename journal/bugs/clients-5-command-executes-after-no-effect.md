# A command executed after "the call had no effect"

- **Found by:** an independent tester (a model).
- **Symptom:** `member demote` timed out with that error during a pause, and the replica was a standby afterwards.
- **Cause:** Commands shared the errors of reads, and the error of a status poll replaced the outcome of an accepted change.
- **Fix:** A command is sent once, and its outcome is unknown until it is refused or confirmed. A call, and a `member` command of several steps, remember that an earlier attempt or step may have executed.
- **Test:** `unanswered_operator_command_is_sent_once_and_has_an_unknown_outcome` and `change_that_times_out_reports_no_effect_only_if_it_has_none`.
- **Cost:** A handover, time reset or checkpoint request that is lost with its connection times out instead of being resent.
