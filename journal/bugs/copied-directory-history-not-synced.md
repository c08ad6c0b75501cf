# A replica counted the unsynced history of a copied directory as held

- **Symptom:** In seed 712 of the [promise check](../promise-check.md), `verify` found three damaged segments although no damage was
  injected. Seed 721 had damaged segments too, and repaired them in time. Both replicas had lost power about 20 s after a rollback.
- **Cause:** The rollback used `cp`, which leaves its writes in the page cache for up to 30 s. Opening synced the log, the chunks and the
  superblock, but not the history, whose files it never lists. The copied inventory still said that the replica held them. A directory
  that an operator moves to another disk has the same window.
- **Wrong guess:** The state transfer and the single sync of a new segment were suspected. Seed 721 had no transfer, and transferred
  blocks are written with `O_DSYNC`. `segments_that_count_as_held_survive_a_power_loss` cuts the power at each disk operation of a
  transfer and its background copy, and found no fault.
- **Fix:** The superblock stores a fingerprint of its own file. If that differs, opening calls `syncfs` before it stores the new one.
  A copy that overwrites the superblock in place keeps its fingerprint, and needs `sync`.
- **Rejected:** `syncfs` at every start would make a restart wait for the dirty pages of other programs. A sync of each segment
  would make it depend on the size of the history.
- **Tests:** `history_of_a_copied_directory_is_durable_after_opening`.

## A copy over the same files

- **Found by:** A model, which read the limit above. An independent tester did not reproduce it on ext4; the storage test does, once its copy keeps the identity of the files.
- **Symptom:** A copy that overwrites the files in place keeps the fingerprint, so the history and the embedded store stayed unsynced.
- **Fix:** The fingerprint is deleted. Every start of a directory that has had a checkpoint calls `syncfs`, which the first fix had rejected.
- **Rejected:** Each cheaper sign of a copy misses one tool. `cp -r` leaves equal change and modification times, `rsync --inplace` skips a file that only a copy would rewrite, and
  cached pages of the superblock can be evicted during a long copy.
- **Cost:** A start waits for the dirty pages of other programs on the same file system. One such call took 0.35 s beside nine parallel builds.
