# operator1-3: a backup or a disk replacement fills the disks of an embedded store

- **Found by:** an independent tester (a model).
- **Symptom:** Clients overwrote a state of 90 MB during a slow backup or state transfer. `state.redb` grew from 120 to 860 MiB, and the replica
  exited with a full disk. In a transfer, both peers did.
- **Cause:** Each kept `Version` holds a redb read transaction, and redb reuses no page that was freed after its oldest reader began.
- **Fix:** After three later checkpoints, an old one gives up its snapshot and reads the newest. Each checkpoint copies the pages that it replaces to an unlinked file, so each
  page is copied once. If less than a tenth of the disk, or 2 GiB, would stay free, that file is dropped, and its reader takes a later checkpoint.
- **Rejected:** Only dropping the snapshot when space is short. redb's file rarely shrinks, so each repeated attempt would grow it further, and a slow copy would never end.
  Copying from the first checkpoint on would cost every healthy cluster, whose peers are often one checkpoint behind.
- **Cost:** Temporary space of up to the state's size for each kept checkpoint. Meanwhile a checkpoint also reads and writes the old content of the pages that it replaces.
- **Test:** `old_checkpoints_stay_readable_and_do_not_grow_the_store`, `lack_of_space_costs_only_the_pages_of_old_checkpoints`, and the reproductions `operator1-3` and `operator1-3b`.
