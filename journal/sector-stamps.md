# One write for each commit

## Problem

The [sync marker](bugs/limits-5-damaged-last-write.md) lets recovery distinguish a damaged acknowledged record from a torn
write. It was a second synchronous write before each acknowledgement. Stage timestamps in `mission` gave it 0.38 ms at the
median and 1.3 ms at p99, beside 0.8 and 1.7 ms for the record, and it doubled the chance of meeting a slow write.

## Options

| Option | Result |
|---|---|
| No marker, or one after the acknowledgement | One flipped bit on two holders loses a commit again |
| The marker in the record's write, or in a parallel one | A device may store it before the record. After a power loss on all replicas, each would report damage, and the cluster would wait forever |
| Checksums of the overwritten sectors in that marker | Each write would need a read first. Not built |
| Zero-filled space, where a sector of zeros means "torn" | Recycling would write each byte twice, and [zeroed blocks](bugs/J7-zeroed-last-record.md) are a common form of damage |
| **A stamp in each sector, and a trailer in the same write** | Chosen |

A stamp is 8 of a sector's 512 bytes, so the log grows by 1.6%. It has a 32-bit tag from the record's checksum, and 32 bits that
depend on the tag and on the sector's index. A record with a trailer is torn only on positive evidence: a sector with a valid stamp of
another write. Everything else is damage, and keeps its ops in the replica's vote.

In a prototype that alternated both variants every 500 ms, the median of `mission` fell by 0.34 ms, and by 0.50 ms with pinned replicas
(about 200 batches each, noise about 0.1 ms).

## What it costs

**A weaker case.** Suppose that the device reports the write of the last record as synced but drops all or part of it, or later returns
the previous content of one of its sectors, and that the replica crashes before its next write completes. The disk then equals one
whose power failed during that write, and the record is discarded. The sync marker detected this unless the device dropped it too. No design with one
write can: the two disks have the same bytes. It is a rollback of one disk, which guarantee 5 tolerates on one replica at a time. A single
replica loses the record. The seal that ends this window now follows after 3 ms without a write instead of 10.

**A new assumption.** A power loss leaves each sector old or new. If it leaves random bytes or a read error in some sector of the record, every other sector new,
and the trailer intact, then the record counts as damaged. No data is lost, but its ops need an intact copy or enough voters that
lack them, and a single replica waits. That disk too has the same bytes as one with a damaged acknowledged record, so discarding it would bring back the bug.

A test with real processes showed that this reaches further than a single replica. After a power loss on all replicas, one such sector on one of three replicas, or on
two of six, left the cluster waiting, where the sync marker let it restart. So did an ordinary torn write whose old sectors were unreadable during one boot, because that boot
records the ops as damaged. Refusing to open in that case should fix the second, at the price of a replica that cannot start while a block of its last record is unreadable. That is not built.

**Chance.** Random bytes form a valid stamp in one of 2^32 sectors, and then count as the weaker case. So does a sector that is misdirected from the same offset of another segment.
Two tags are equal once in 2^32, and a torn record then counts as damaged.

## Knowing where stamps are

A trailer is right only over stamped sectors, since a torn write would otherwise look like damage. New space and the records of formats 1 to 3 have none,
and there the writer still uses a sync marker.

- The prototype found the stamped prefix of a recycled segment by binary search. That is wrong for the segment that was current during an upgrade, which has
  old records before stamped ones, and after a torn filling write. Now the prefix is kept only in memory. The cost is that a new boot fills each segment once more, as a new cluster does.
- The prototype used the sync marker for the whole first segment of a boot, which is 16,000 lone requests. Now a write to unstamped space is padded to 256 KiB,
  so one small record in 64 takes two writes.
- The prototype's terminator was plain zeros, and so was the first block of a spare. Both have stamps now, which removes two special cases.

## Idle writes

An idle log used to write its seal after 10 ms and the two superblock files after 20 ms. The batches of `mission` are 53 ms apart on average, so most were
followed by all three writes, which the next batch could have to wait for. The superblock now follows 100 ms after the seal. This was not measured by itself.
