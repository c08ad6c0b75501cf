# A changed binary rewrote confirmed state after a crash

- **Found by:** an independent tester (a model).
- **Symptom:** After a kill of three replicas and a start with other logic, a balance that was read as 65,100 was 60,543 everywhere, without a warning. The replies were empty.
- **Cause:** The recorded executable was compared only after a restore. After a crash, any executable accepted a replay that nothing confirmed.
- **Fix:** A changed executable waits for a peer that has accepted its replay, and stops with `UncheckedReplay` if there can be none. `accepted_executable_op` is the consent. The ledger declares `has_verified_logic`, and needs none.
- **Test:** `replay::changed_executable_is_refused_after_a_crash_until_it_is_reverted_or_accepted` and the five tests after it in `crates/vsrlog-sim/tests/hazards/replay.rs`.
- **Cost and limits:** The fix for a crash needs the consent too. Heartbeats use two reserved bytes, which 0.2.0 ignores. Directories of releases before 0.2.0 record no executable, and their orderly shutdown looks like a crash, so they are accepted as before.
- **Rejected:** See [the alternatives](../replay-check.md#a-changed-executable-after-a-crash).
