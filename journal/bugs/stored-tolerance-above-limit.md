# A stored rollback tolerance of 3 or 4 did not hold

- **Found by:** reading.
- **Symptom:** Seven to nine voters reported a tolerance from `a31b98e` that three rollbacks to an epoch with three voters defeated.
- **Cause:** Rolled-back disks follow the tolerance and the voters of their old epoch.
- **Fix:** The tolerance is at most 1. A directory that stores more is refused, unchanged, until `storage.accepts_lower_rollback_tolerance` is set.
- **Test:** `stored_tolerance_above_the_limit_is_lowered_only_after_an_operator_accepts_that` in `crates/vsrlog/tests/cluster/tolerance_limit.rs`.
