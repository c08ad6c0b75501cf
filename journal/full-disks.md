# Full disks

## Problem

A plain log with a retention of 200 MiB stopped for good on a disk of 1,000 MiB, after 866 MB: 716 MiB were files of the write-ahead log,
which were never deleted, and the checkpoint that would have trimmed them had no room. `trim` is a request, so it was refused too.

## The way out needs space

A deletion is an entry, then a checkpoint, then the unlinking of segments. That checkpoint cannot be captured before the previous one is written.

| Option | Verdict |
|---|---|
| Refuse requests below a threshold of free space | Another program takes the rest, and a quota does not show in `statvfs`. |
| A file of fixed size | The worst case is two intervals and their overruns, 768 MiB, for every idle replica too. |
| Unlink as soon as the deletion is applied, without a checkpoint | Each state machine would have to report its deletions early, and the executor may wait at a `Checkpoint` entry before it. |
| **Files that grow with the log since the last checkpoint** | Chosen. An idle replica holds only the margin, and a steady load allocates nothing. |

A stack of files needs no truncation in `Disk`, and a deletion exposes at most one margin to other programs.

My first version grew the reserve only on the maintenance thread, and relied on the margin to cover its delay. Five of the first twelve
full-disk seeds ended with a checkpoint that could never be written: the load had outrun that thread. The writer now grows the reserve itself once
it is half a margin behind, and those seeds pass.

## Who takes entries

If a full backup kept following the log, it would spend its reserve while the others commit, and an append without space blocks its votes. So it stops
while the primary serves. The primary refuses requests once the voters that are not known to be full are no view-change quorum, not only no replication quorum: with three of six
full and behind, no membership change could be confirmed. A stopped backup cannot reach the checkpoint that deletes its history, so it unlinks what a quorum has deleted.

## Which requests

Admitting every request of an operator would let a producer with that certificate spend the reserve. A flag on the request would need a second
path through the client and its coalescer. `StateMachine::frees_space` decides instead, and its default gives every state machine a way out.

## Small entries

The checkpoint interval counts entries, but an entry that is synced alone takes a block of 4 KiB, so 256 MiB of them can be 10 GB of log. The interval
that a disk reports is scaled by that ratio.

## The ledger's window

My first test of `delete-history` on full disks passed, but only after a minute, when expired leases returned a few chunks. The deletion had freed
nothing: records stay while their ids are in the window, and only a transfer moves the window. Shortening it by default would take the first answer from retries
after every deletion, so it is an option of the command. The test now requires that the history shrinks.
