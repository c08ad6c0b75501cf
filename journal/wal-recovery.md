# Recovering the WAL when records are missing

## Problem

Any record may be damaged or lost, including one that truncated the log. Recovery must keep the head
(hazard S3), must not join a truncated suffix to the new log (S5), and must not accept the remains of
a write that an earlier boot discarded.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Truncate in place | A torn overwrite damages synced data, and a lost one restores the suffix |
| Link each record to its predecessor, and distrust everything uncommitted before a gap | Marks intact, possibly acknowledged entries as damaged, so the cluster waits more often than it must |
| Store the old and the new history, and pick one by whether the truncating record exists | The suffix returns if that record is the last one and is lost |
| Start a new segment at each boot | 64 MiB per restart, and it solves only the discarded writes |
| **Write the history and the head after truncation to the superblock first; give each record one view, the head before it, and the superblock's generation** | Chosen |

With one view per record, every index extent has viewstamps, and a viewstamp identifies an entry and
all before it. Replay then needs no links and no notion of a gap: before each record it drops extents
from the end until one is proven by the record's previous head, by the superblock's history, or by a
commit number. A discarded write is just one more truncated suffix. The cost is two small writes
(0.3 ms) per truncation, new view and segment, and one record per view when catching up.

A crash between the superblock and the record leaves the truncation without its replacement. That is
safe, because the removed entries conflict with a log that a view change selected.

Recovery does not search for the next entry after a damaged entry header, although that would save the
rest of the record: entry checksums are not salted, so a client could put a valid entry into a body.

## What was wrong at first

The model test keeps a tree of logs, moves the replica between its branches (also to lower views), and
injects faults. Power losses alone never failed. These did, and each has a named test now:

| Found by | Fault | Fix |
|---|---|---|
| Seed 73 | The log returned to a lower view and the truncating record was damaged. An extent with the head's view confirmed all ops up to the head, not only its own | Confirm up to the extent's end |
| Reading the code | The salt is drawn at the first open. Under a restored initial superblock no record was valid, which looked like a new replica | Compare with the salt at the start of the last segment |
| Seed 3,653 | A rolled-back superblock reuses generations, so an equal generation did not imply an equal history | Records carry the history's checksum |
| Seed 45,273 | "A proven extent proves all before it" is false once a repair of an abandoned branch is inserted before it | After such a gap, keep only repairs that are proven themselves |
| Seed 51,797 | A discarded record that reached past the anchor was indexed, and then overwritten | Skip records that span the anchor |
| Seed 480,878 | After a rollback the commit number goes back, and an earlier commit confirmed entries for another branch | Use the lower of the two commit numbers |
| A review of the protocol | After the loss of the superblock, the commit number came from the records but the view only from the entries. A deposed primary would have applied that commit number to its own log | Records carry the replica's view |

The first 10,000 seeds found only two of the five that seeds found. With those fixed, 1,000,000 seeds of
arbitrary faults pass, and 100,000 each of power losses and of damage to synced data.

Two test expectations were wrong. A misdirected write of `open` itself can damage entries that it has
just verified, so the model injects only lost writes during `open`. And removing a superblock file
under a running writer is a failed write, which stops the replica by design, so the scrubber's test
damages the file's blocks instead.

## Superblock copies

Four copies written one by one cost four syncs on the failover path; two alternating copies lose the
latest update to one bad block. Two files of two copies cost two syncs and survive three bad copies or
a missing file. Writing the files in a fixed order is wrong when only the first is intact, so the one
with fewer current copies goes first.
