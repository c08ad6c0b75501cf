# Pruned files returned to a backup after a power loss

- **Found by:** An independent tester (a model), with a file system that discards unsynced changes.
- **Symptom:** The backup's disk lost power after `backup prune` had reported success. The deleted files were back, with trimmed records in them.
- **Cause:** The deletions were never followed by a sync of their directories. An archive's deletions and the removal of `authority.key.new` had the same mistake.
- **Fix:** Each directory that a deletion visits is synced afterwards, with its ancestors up to the root, as far as they still exist.
- **Rejected:** Syncing only the parents of the files that this call deletes. A prune that is killed before that sync and then repeated finds nothing to delete, and would sync nothing.
- **Tests:** The reproductions `power-1` and `power-5`.
- **Cost:** Up to 800 directory syncs for each prune. A bucket needs none.
