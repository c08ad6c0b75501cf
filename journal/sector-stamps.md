# One write for each commit

Release 0.2.0 committed with one write. That was [a mistake](#the-second-write-is-back), and every commit takes two ordered writes again.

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

## Independent review

By a model that did not write the change. **Verdict: both costs stay within guarantees 5 and 6.** The assumption costs availability, which is guarantee 7, and its limits now say so.

**The weaker case.** Recovery discards an acknowledged record only if one of its sectors has a valid stamp of another write, or if the trailer is lost too, and only if
no later header or anchor is durable. So it removes at most the last completed write, and leaves a state that this disk once had. That is a rollback as guarantee 5 defines it.
The replica's vote does not count in full: after a power loss it is unverified, and after a process crash the restart record has a later head than the disk.
Guarantee 6 holds because no byte of the record is applied. The loss of protection is real, though. The same fault on two holders now loses a commit, and so does one on a single replica.

**The assumption.** If it is false, an unacknowledged record is kept as damaged, and the cluster waits as guarantee 6 prescribes. Nothing is lost. But with all replicas unverified,
few affected replicas suffice. The review also found a case that does not violate the assumption: a read error hides every old sector of a torn record during one boot. That boot moves the anchor past
the record, so it stays damaged after reads work again. Failing the boot instead would make one bad sector in an acknowledged last record unrepairable, so this is unchanged.

Only a second, ordered write removes both costs. With one write, a dropped write equals one that never started, and a garbage sector equals later damage.

These runs used real processes, with a preloaded `pwrite` that stores chosen sectors and blocks the seal. The last column is a build from before the change.

| Fault | With stamps | With the sync marker |
|---|---|---|
| Acknowledged last write, on two of three holders: a flipped bit in the body, the header or a stamp; zeros; random bytes; a misplaced block | Waits for the third, and repairs | Not run |
| It is dropped, or has one old sector, on one holder | Waits for another holder | Not run |
| It is dropped on two holders, and the seal follows | Waits for the third | Not run |
| It is dropped on two holders, or on a single replica, without a seal | **Loses the commit** | Waits |
| Unacknowledged write with a garbage sector, on one of six | Restarts | Not run |
| The same on one of three, or two of six | **Waits** until a restart with `--trust-disk` | Not run |
| The same on three of six | **Waits**, also with `--trust-disk` | Not run |
| The same on a single replica | **Waits**, also with `--trust-disk` | Restarts |
| Torn write on a single replica, and a read error on its old sector in one boot | **Waits** | Restarts |

The following lost nothing and restarted unattended:

- 72 crashes of all of 1, 3 or 6 replicas with torn writes: random sectors or blocks, one old sector, only the trailer, or all but the trailer. Segments were recycled, and half of the
  bodies were sequences of stamps. 20 of the crashes were on directories of `a31b98e` and `da86d9a9`, starting with the first append. A body cannot supply a stamp, because the writer
  sets the last 8 bytes of each sector itself.
- 85 shutdowns of ext4 or XFS without a flush, on loop devices, under load. They do not model a device's cache, and no physical power was cut.

**The hazard test.** The changed expectation of `s05_lost_rewrite_does_not_restore_a_truncated_suffix` is justified. The hazard is that the truncated suffix returns. Without a later write,
the test still requires that the log ends at the common op, that the replica does not hold the old entry, and that the commit survives. The previous expectation remains, in the new case with a seal.

## The second write is back

The review above accepted two weaker cases for 0.3 to 0.5 ms, and the fault model, a fault test and the simulator's accounting were changed to fit them. A later tester showed
both on real processes: [a lost commit](bugs/caveats-7-dropped-last-write.md), even with an intact third copy, and [a cluster that never restarts](bugs/caveats-8-unfinished-write-stops-cluster.md).
Calling the first a rollback hid that it had been detected before. The review's verdict on the hazard test was wrong for the same reason.

| Option | Result |
|---|---|
| Keep one write, and wait for more voters after a power loss | Helps six replicas with a third holder, but neither one nor three, and not the garbage sector |
| Keep the trailer, and add the sync marker | The trailer is what makes a garbage sector count as damage, so only the first bug is fixed |
| One write as an option | Keeps the code that tracks stamped space, for a mode that loses commits. Not built |
| Records without stamps, as in format 3 | Saves 1.6% of the log, but only fixtures would then exercise the layout of existing directories |
| **A sync marker after every record, in the layout of format 4** | Chosen |

The format is still 4, because 0.2.0 wrote the same sync markers in unstamped space. Recovery still honors trailers: 0.2.0 may have acknowledged such a record, so
discarding it would lose a commit. The first start after a crash of 0.2.0 therefore has that release's two weaker cases, and no later start has.
The tests build a trailer from a sync marker. Against the old writer, the helper produced identical bytes in 1,000 runs.

The tracking of stamped space is deleted. A boot no longer fills recycled segments again, and no write is padded to 256 KiB.

### Cost

One more synchronous write of 4 KiB before each acknowledgement. The latency of `mission`, with the two builds run alternately:

| 60 s each, pinned, all verified | e037aad9: p50, p99 (steal) | cb7bd53a: p50, p99 (steal) |
|---|---|---|
| Warm-up | 6.2, 12.9 ms (0.01) | 6.4, 15.9 ms (0.01) |
| 1 | 5.6, 13.8 ms (0.00) | 6.1, 8.6 ms (0.01) |
| 2 | 6.3, 24.0 ms (0.20) | 7.1, 38.7 ms (0.16) |
| 3 | 6.3, 11.4 ms (0.14) | 6.6, 16.2 ms (0.03) |

The p50 is 0.2 to 0.8 ms higher in every pair. The p99 is higher in three pairs of four, but varies more between runs than between builds.
The newer build also has the check of the service time, which adds no I/O.
