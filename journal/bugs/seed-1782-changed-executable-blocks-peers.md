# Seed 1782: a changed executable waits for ever instead of stopping

This bug is open. It stops the cluster until the operator acts, and loses no data.

- **Found by:** The simulator, once its seeds changed executables and gave no consent in advance. Five of the first 5,000 seeds met such a wait, two of them with every member running.
- **Symptom:** After a crash of all replicas, every member runs, but none answers or stops. The changed replica may report `ApplyStalled` instead of `ReplayCheck`.
- **Cause:** In seed 1782, a quorum needs the zone of the changed replica, whose checkpoint is older. Its peers wait until it has saved their checkpoint. It saves none on its
  way there, and fetches theirs only from a peer that has finished. In seed 2178, the other two voters were erased. The changed replica does not stop with `UncheckedReplay`, because
  a report about a boot's log counts only at the same checkpoint.
- **Remedy:** `protocol.accepted_executable_op` on the changed replica ends the wait in all five seeds. The driver now gives that consent after 1,000 suspicion timeouts without progress,
  and records the mark `OperatorAcceptedWaitingExecutable`.
- **Not fixed, because:** Each rule in the cycle keeps an unconfirmed state from being saved or copied. No fix was attempted.
- **Test:** `changed_executable_with_an_older_checkpoint_does_not_block_its_unchanged_peers`, which is expected to fail.
