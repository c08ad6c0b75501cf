# yields-1: a slow disk and a restart caused a series of view changes

- **Found by:** an independent tester (a model). A regression of the fix of [record4-3](record4-3-hung-disk-blocks-recovery.md), never released.
- **Symptom:** one disk of three took up to 2.5 s per write, and the other backup restarted. Nothing committed for 40 s, while the view number rose by over 20.
  Before that fix, commits resumed within 10 s.
- **Cause:** one long write made the disk stalled, so the primary resigned, although every view change needed that disk too.
  When the write completed, the complaints were still current, and a view change interrupted the recovery.
- **Fix:** `is_recovery_blocked_by_disk` excludes stalled disks only if a view change has a quorum without them. The rule for full disks is unchanged.
- **Test:** `recovery_causes_no_view_change_that_needs_a_stalled_disk`.
- **Cost:** a primary that is not linked to such a quorum does not resign for this reason.
- **Still open:** [yields-4](yields-4-two-slow-disks-and-two-restarts.md) and [yields-5](yields-5-view-change-with-one-slow-disk.md).
