# J22: a standby with other results stops a sole voter

- **Found by:** an earlier test of changed logic.
- **Symptom:** A sole voter refuses clients once its only standby has another state. So does a correct replica whose only running peer is wrong.
- **Cause:** One replica against another is a dispute, which `keep-state` ends.
- **Fix:** None. With equal executables, nothing shows which state is right. A voter that ignored its standby would keep answering after a fault of its own memory, which turns this refusal into a wrong answer.
  Heartbeats now name the executable, so the voter could ignore a standby that runs another one. That change of the rule in `determinism/rule.rs` has not been attempted.
- **Test:** `replay_evidence::standby_with_other_results_does_not_stop_a_sole_voter`, which is expected to fail.
