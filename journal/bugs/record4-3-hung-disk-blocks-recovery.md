# record4-3: a hung disk blocked the recovery of restarted replicas

- **Found by:** an independent tester (a model).
- **Symptom:** one disk of five hung, and two other replicas restarted. They stayed unverified, and nothing committed until the hung replica was killed.
  The same happened when a demoted zone returned while one more voter was down and another's disk hung.
- **Cause:** a replica with a hung disk sends heartbeats, so the primary counted it, or itself, as a supporter. It answers no probe, because it cannot sync the admission.
  The resignation of [consumers-6](consumers-6-restart-beside-full-replica.md) covered only full disks, and no restarted tie-breaker.
- **Fix:** `is_recovery_blocked_by_disk` counts a stalled disk neither for commits nor for recoveries, and considers every restarted replica with weight.
  That caused [yields-1](yields-1-slow-disk-and-restart-repeat-view-changes.md), so it now applies only if a view change has a quorum without the stalled disks.
- **Tests:** `view_change_verifies_restarted_voters_whose_recovery_needs_a_hung_disk`, `view_change_verifies_a_demoted_zone_whose_recovery_needs_a_hung_disk`.
- **Cost:** one view change, after the health timeout.
