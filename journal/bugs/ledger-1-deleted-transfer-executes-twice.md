# ledger-1: a deleted transfer executed twice

- **Found by:** an independent tester (a model).
- **How it showed:** After `reset-time` and a deletion up to just before the reset, a deleted id was reported as new. After a second reset it executed again.
- **Cause:** The client sent the timestamp of the first kept transfer as the bound of the deleted ones. That was from after the reset, so the window's floor was too low.
- **Fix:** The ledger derives the bound from the deleted records, in the read `plan_deletion`, and the client passes it to the write unchanged. The floor is gone:
  the window excludes the times of deleted ids once they have been below it, because only then can a checkpoint free them.
- **Test:** `id_deleted_just_before_a_reset_never_executes_again`, `next_deletion_raises_the_bound_of_a_legacy_cut`.
- **Cost:** The item of `delete_history` has 40 bytes, and from the first such entry on the checkpoint has version 3. Until then, items of 24 bytes keep their rules,
  because a replay must give the same results and checkpoints. So an old deletion is repaired only by the next one.
- **Rejected designs:** Reading the records in `prefetch_request` would stop all commits at the deletion while the archive is down or the chunk is lost.
  Excluding all closed times would refuse new ids because of transfers that were never deleted.
