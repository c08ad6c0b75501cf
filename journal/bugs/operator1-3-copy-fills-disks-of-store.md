# operator1-3: a backup or a disk replacement fills the disks of an embedded store

- **Found by:** an independent tester (a model).
- **Symptom:** Clients overwrote a state of 90 MB during a slow backup or state transfer. `state.redb` grew from 120 to 860 MiB, and the replica
  exited with a full disk. In a transfer, both peers did.
- **Cause:** Each kept `Version` holds a redb read transaction, and redb reuses no page that was freed after its oldest reader began.
- **Fix:** None yet. The tester's suggestion: Drop a kept version, and fail its reader, before the disk fills. Or copy the pages that a checkpoint
  replaces.
- **Test:** The reproduction `operator1-3`, `operator/slow_backup_fills_disk_of_store.py`, and `operator1-3b` for the state transfer.
