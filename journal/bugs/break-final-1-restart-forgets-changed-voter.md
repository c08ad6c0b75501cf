# break-final-1: a silent voter counted as unchanged

- **Found by:** an independent tester (a model).
- **Symptom:** A lagging voter that was upgraded first, and one with a replaced disk, were restarted without the third. They served 186 instead of 200. Release 0.2.0 passes.
- **Cause:** A replica accepted its replay if no voter was known to be changed. Only the memory of a process held that knowledge, so a restart turned the changed voter into a silent one.
- **Fix:** Acceptance needs the reports of more than half of the voters, or of all, or [stored evidence](../replay-check.md#one-invariant). An erased directory keeps that mark until a replay has finished on it. In the script, both replicas now fetch the third one's confirmed checkpoint.
- **Test:** `replay_evidence::silent_voter_does_not_count_as_unchanged_after_another_restart`, and the reproduction `break-final-1`.
- **Cost and limits:** If the disks of all changed voters are erased before any replica has become ready, no record of the previous executable remained, and the replay was accepted. That was [fixed later](erased-disks-hide-previous-executable.md).
- **Failed attempt:** Requiring an unchanged majority even when every voter is heard. Seeds 1481 and 2420 hung, because most voters were replacements that had not finished their checks.
