# holds-6: a kept period is refused as trimmed

- **Found by:** an independent tester (a model).
- **Symptom:** Log time was once ahead, and was reset. After `delete-history --before-time T`, a statement from T and a trial balance at T failed with `Trimmed`.
- **Cause:** The ledger knew only the highest timestamp of all deleted transfers, which was the wrong one from before the reset.
- **Fix:** From version 2 on, a deletion past a reset also stores a bound for the deleted transfers after that reset: the requested time, or else the latest
  timestamp of their stretch of the log. A time from that bound on has its boundary among the kept ops.
- **Test:** `time_boundary_after_a_deletion_ignores_deleted_transfers_from_before_a_reset`, and the reproduction `holds-6`.
- **Cost:** One number in the checkpoint of such a ledger.
- **Not covered:** The bound is not exact. [break3-disks-3](break3-disks-3-statement-after-empty-deletion-is-trimmed.md) adds a second one, and describes what remains.
