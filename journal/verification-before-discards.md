# Verification before a discard

**Problem.** A copy counted as intact until a read found damage. If every copy of a chunk or segment was damaged unnoticed, a trim, a state transfer or
a removal discarded the only thing that could have rebuilt it. Eviction already read the object back.

## Trim

| Option | Extra reads per replica | Result |
|---|---|---|
| Read the whole checkpoint | The whole state, at each checkpoint | Rejected. The trimmed log cannot rebuild older chunks anyway. |
| Each replica reads back all that it writes | 100% of the writes | Rejected. One intact copy repairs the others. |
| The primary reads back all | 100% on the primary | Rejected. It is the busiest replica. |
| Shares by index among the linked replicas | 1/6 with six replicas | Rejected. Replicas that see different peers leave chunks unread. |
| Shares by rendezvous hashing | 1/6 with six replicas | Chosen. The writer with the highest rank reads, whichever peers it sees. |

These figures are computed. The reads use the checkpoint's pacer, so the rate of bulk I/O is unchanged and a checkpoint takes a sixth longer, or twice as long on
a single replica. A replica that stops before it has read its share still has its log.
Test: `checkpoint_has_an_intact_copy_although_every_disk_loses_the_same_write`.

## State transfer

A transfer resets the log early, to follow the live one, and leaves to the background the segments that a replication quorum reports. Fetching everything before
the reset would prevent catching up under load. Instead the replica first applies its committed entries and saves their checkpoints, which gives it its own copies.
That delays the transfer by a restore and a replay. If fewer voters report the history, commits may be waiting, so the transfer begins at once; it then fetches the
segments before it installs the checkpoint. Entries that the replica does not know to be committed are no source.
The first version waited without a limit, and two scripts with a hung checkpoint job never caught up. The wait now ends after 30 s without progress.
Test: `transfer_keeps_the_log_of_a_segment_whose_damage_is_undetected`.

## Removal

Only a standby is removed, so the primary always remains. It reads its checkpoint and the segments that the member may have, which needs no new message.
A verification by a quorum would read three times as much, and one intact copy suffices. The cost is one paced read of the primary's local data per removal.
Test: `removal_first_repairs_a_segment_whose_damage_is_undetected`.

## What remains

Every copy can be damaged after its verification. No protocol that ever discards a source prevents that.
