# break-restore-3: a NaN stops a correct service after an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** A state with `struct Rating { mean: f64, count: u32 }` and one NaN ran on release 0.2.0. Each step of a rolling upgrade succeeded, and
  all replicas then exited at the next checkpoint. A build that compares with `total_cmp` recovered all data. This is a cost of the fix of caveats-4.
- **Cause:** `value/coverage.rs` cannot tell padding from an omitted field, and nothing checks the state when a replica restores a checkpoint.
- **Fix:** None yet. The tester's suggestion: Refuse the state at the start, which stops the rollout at its first replica.
- **Test:** The reproduction `break-restore-3`, `protocol/nan_stops_correct_service.py`.
