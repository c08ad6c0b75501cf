# An unacknowledged write stopped the cluster after a power loss

- **Found by:** An independent tester (a model), from a case that `sector-stamps.md` had recorded and accepted.
- **Symptom:** All replicas lost power during a write. One sector of random bytes stopped a cluster of one or three, and so did one start with a read error on a single replica.
  `--trust-disk` did not help the single replica. Release `da86d9a9` restarted in all three cases.
- **Cause:** The record's trailer had reached the disk, and no readable sector had an old stamp. Recovery had to assume that the record was acknowledged and then damaged.
- **Fix:** That of [the dropped last write](caveats-7-dropped-last-write.md). A sync marker is written only after its record is synced, so an unfinished write has none, whatever its sectors hold.
- **Tests:** `stamps::unfinished_write_with_a_random_or_unreadable_block_is_discarded`, and the reproduction `caveats-8`.
- **Needs [an operator](break-storage-2-unreadable-unfinished-write.md):** If the record and the block after it both stay unreadable, the start fails, as it did in every release. An independent tester (a model) showed that with `power-7`. That block may be
  the sync marker of an acknowledged record, so discarding the record could lose a commit.
- **Limit:** If the interrupted write was one of release 0.2.0, its trailer still counts, because that release may have acknowledged the record.
