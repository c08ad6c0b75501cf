# break-restore-4: a wrapper of a store diverges in a rolling upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** The upgraded replica kept a wrapper's chunk that the two replicas of release 0.2.0 dropped, so the only correct replica stopped as
  diverged. This is a cost of the fix of store-7.
- **Cause:** `store/version.rs` changes the content of a checkpoint without a new format or version.
- **Fix:** None. The changelog has the upgrade step: stop all replicas.
- **Why no fix is possible:** The two checkpoints restore different states, one with the confirmed setting and one without, and release 0.2.0 cannot be changed.
  If the upgraded replica drops the chunk until all are upgraded, it loses confirmed data on purpose. If it keeps the chunk outside the comparison, the next
  replica to restart answers without the setting while this one answers with it. Both are worse than the stop of one replica, beside which the cluster serves.
- **Test:** The reproduction `break-restore-4`, `protocol/wrapper_diverges_in_upgrade.py`.
