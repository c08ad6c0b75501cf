# Trimming the log and recycling its segments

## Problem

Deleting files raised the WAL's p99 to 283 ms on this disk, and zero-filling writes every byte twice, so
trimmed segments must be reused as they are. But recovery took any nonzero block after the last record
for a torn write, and a reported torn write makes a view change wait for all votes.

## Telling a torn write from old content

Compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Zero-fill recycled segments | Doubles the WAL's bandwidth |
| Report only a valid header with an incomplete body | Misses a synced last record whose header was damaged, which is the case that the report exists for |
| A clean-shutdown mark | Every kill would report a torn write |
| Store the checksum of the next block's old content in each header | A read before each write |
| **End each write with one block of zeros, where the next record will start** | Chosen |

A 4 KiB append now writes 8 KiB. Its p50 was 0.13-0.15 ms before and is 0.12-0.17 ms (three runs each,
not alternated, under different load). A full batch writes 0.8% more. A torn write whose first block
never arrived is no longer reported; it was never acknowledged. Neither is a synced last record whose
first block turned into zeros, which now counts as a lost write.

Back-to-back 512 KiB appends, three runs:

| Segments | p50 | p99 | Worst |
|---|---|---|---|
| New, zero-filled concurrently | 0.40-0.59 ms | 0.8-4.9 ms | 4.7-112 ms |
| Recycled, including the checkpoints' superblock writes | 0.29-0.40 ms | 0.8-1.3 ms | 1.6-3.9 ms |

## Renaming

A table from segment numbers to files in the superblock would avoid the rename and its directory sync.
It would also be lost with the superblock, and grow with the log. Renaming costs one metadata commit per
64 MiB on the preparer's thread, and recovery still learns the order from the names. Files are renamed
only when a spare is needed, so opening skips any amount of trimmed data by name.

## Which segments can go

Three rules were considered:

| Rule | Flaw |
|---|---|
| No indexed entry after the checkpoint is in it | A repair moves an entry to a later segment. Without the original record, replay cannot always prove that the repaired entry belongs to the log, and reports damage on a healthy disk. It also scans the whole index |
| No op above the checkpoint was ever written to it | A long truncated suffix pins its segments, so a checkpoint at the head would not free a full log |
| **The lowest head since the segment was finished is at most the checkpoint** | Chosen: one number per segment, ascending, which replay recomputes |

Retention counts bytes on disk, not bytes of entries: with one 160-byte entry per record, 512 MiB of
entries would occupy 13 GiB. The log's size excludes the trimmed blocks of its first segment; otherwise
a limit below one segment could never be met again.

A reset is a truncation and a trim in one superblock update. Old records stay in the current segment,
and the existing rule for truncated suffixes keeps them out of the new log.

A `SaveCheckpoint` behind an append that finds the disk full could be performed early to free space.
That was not built: the replica would hear of a trim before the checkpoint's completion, and the spares
already give it 128 MiB of warning.

## Evidence

The model test gained checkpoints, resets, retention and size limits. It found nothing in this code:
500,000 seeds of arbitrary faults pass, and 30,000 each of power losses and of damage to synced data. To
check that the tests can fail, four faults were planted, and each was caught: no terminator, no check of
the first segment after a read, no lowering of a segment's last op on truncation, and no directory sync
after the rename.
