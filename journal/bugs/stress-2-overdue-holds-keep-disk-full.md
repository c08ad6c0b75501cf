# stress-2: expiring holds keep a disk full

- **Found by:** an independent tester (a model).
- **Symptom:** Three million holds fill a disk of 400 MiB. Deletions let them expire at first. Then the history is empty, one or two million holds stay open,
  and no transfer commits.
- **Causes:** Timers do not fire on a full disk, and two things made expiries take space that no deletion returned.
  - Each closed hold adds a tombstone, and a group dropped its closed holds only when the tombstones were half of its first run. So the table grew by half
    before it shrank. One run stopped with 1,696,000 of 3,328,000 holds open, just before that merge. Posts and voids had the same effect.
  - The chunk file returned free blocks only 1 GiB below its peak. After the merge, it kept 274 MiB for a million holds, and the reserve could not grow.
- **Fixes:**
  - From version 2 of the ledger, a checkpoint merges whole groups, the largest first, until it stores at most five versions for four open holds. The table then
    grows by at most a ninth. A flag in the checkpoint's value selects the rule, so that replicas of 0.2.0 reach the same chunks in a rolling upgrade.
  - A full disk discards the free blocks of the chunk file, but keeps those that a checkpoint which replaces every chunk needs beside the reserve as it then is.
    So another program that takes the returned space cannot block a deletion. The allocator does not know which blocks have space, so a write that finds the
    disk full discards other free blocks and is repeated.
- **What failed:** With the second fix alone, one of ten runs still failed: its chunks were in use, not free. Discarding all free blocks, or counting them as
  reserve, was rejected, because a state of over a quarter of the disk needs them for its next checkpoint. Merging all groups in the checkpoint of a deletion was
  rejected, because that checkpoint could exceed the reserve.
- **The script had become too weak.** Since the time with full disks is an outage, the holds are not yet overdue after the first deletion, and its one transfer
  committed. It now continues until all holds have expired.
- **Tests:** `closing_of_holds_enlarges_the_state_by_at_most_a_ninth`, the tests of `vsrlog-storage/tests/storage/chunk_space.rs`, and the reproduction `stress-2`.
- **Cost:** A checkpoint rewrites up to about nine rows of 48 bytes for each closed hold that an earlier checkpoint has stored. That is calculated, not measured.
- **Remains:** If the open holds alone leave less space than a ninth of their size, the disk is too small for the state, and needs more space.
  `closing_of_holds_does_not_enlarge_the_state` is expected to fail.
