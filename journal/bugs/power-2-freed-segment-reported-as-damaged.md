# `verify` reported a freed segment as damaged

- **Found by:** An independent tester (a model), with a file system that discards unsynced changes.
- **Symptom:** After a power loss, `verify` failed and the next start logged damaged segments, although the replica had freed them on purpose.
- **Cause:** One step dropped a segment from the inventory in memory, unlinked its file, and only then saved the inventory.
- **Fix:** The inventory is saved before the first unlink. If that write finds the disk full, the deletion proceeds, because it is what frees the disk.
- **Tests:** `file_is_deleted_only_after_the_saved_inventory_has_dropped_it`, and the reproduction `power-2`.
- **Cost:** One more write of 4 KiB in a step that both evicts and deletes.
- **Not covered:** After a crash that directly follows a state transfer, `verify` calls the segments that are not copied yet damaged. The inventory does not know the new checkpoint
  yet, and such a segment looks like one that the replica's own checkpoint wrote and the disk lost. The replica fetches it in both cases.
