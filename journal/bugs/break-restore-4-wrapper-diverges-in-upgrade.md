# break-restore-4: a wrapper of a store diverges in a rolling upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** The upgraded replica kept a wrapper's chunk that the two replicas of release 0.2.0 dropped, so the only correct replica stopped as
  diverged. This is a cost of the fix of store-7.
- **Cause:** `store/version.rs` changes the content of a checkpoint without a new format or version.
- **Fix:** None yet. The tester's suggestion: Stop all replicas for the upgrade, or rewrite every chunk until all are upgraded. The changelog has that
  step.
- **Test:** The reproduction `break-restore-4`, `protocol/wrapper_diverges_in_upgrade.py`.
