# operator4-4: backups that had filled their volume could not be pruned

- **Found by:** an independent tester (a model).
- **Symptom:** A backup wrote its log range into the last free block, and could not write the catalog. `backup prune` then failed with "No space left on device".
- **Cause:** A prune saves the catalog before it deletes anything, and that needs a staged file.
- **Fix:** If that save fails in a directory, the prune deletes the chunks and staged files that the stored catalog does not name, and saves again. An object store is excluded,
  because a delayed deletion could remove a chunk that a later backup writes in the same generation.
- **Rejected:** Deleting the older backups before the save. An interruption would leave a catalog that lists missing backups.
- **Cost:** That case also reads the backups that are to be deleted. If the failed backups have left less than one catalog, as when other files fill the volume, the operator must still free that much.
- **Tests:** the reproduction `operator4-4`.
