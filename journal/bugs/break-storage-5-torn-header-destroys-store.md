# break-storage-5: a torn header destroys the embedded store

- **Found by:** an independent tester (a model).
- **Symptom:** A power loss left random bytes in the first sector of `store/state.redb`. Each start exited with "Not a redb database". If that
  happened on every replica, the state was lost.
- **Cause:** redb rewrites that sector in place at each checkpoint, and it holds both commit slots. The store is the only copy of the checkpoint.
- **Fix:** None yet.
- **Test:** The reproduction `break-storage-5`, `caveats/unfinished_header_write_destroys_store.py`.
