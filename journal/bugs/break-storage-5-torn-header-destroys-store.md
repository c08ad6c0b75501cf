# break-storage-5: a torn header destroys the embedded store

- **Found by:** an independent tester (a model).
- **Symptom:** A power loss left random bytes in the first sector of `store/state.redb`. Each start exited with "Not a redb database". If that
  happened on every replica, the state was lost.
- **Cause:** redb rewrites that sector in place at each checkpoint, and it holds both commit slots. The store is the only copy of the checkpoint.
- **Fix:** A storage backend keeps the last synced header in `state.header`, with a checksum. It syncs that copy after each sync of the header, and before the first
  write of a process, so the two are never written at once. If redb refuses the file or the header is unreadable, the copy is restored, which equals a crash before that write.
- **Rejected:** Taking each header that differs from the copy as damaged. Release 0.2.0 writes the file without the copy, so a downgrade and an upgrade would restore an old header.
- **Cost:** Two more small synced writes for each commit of the store, on the checkpoint thread. `RedbStore::from_database` has no copy.
- **Test:** `damaged_header_is_restored_from_its_copy`, `header_copy_follows_each_commit_and_a_replaced_file`, and the reproduction `break-storage-5`.
