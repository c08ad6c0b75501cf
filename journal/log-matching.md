# How a replica makes its log equal to the view's log

**Problem.** The 2012 paper sends whole logs in `DoViewChange` and `StartView`, and its state transfer
truncates to the commit number first, which loses acknowledged entries. With 131,072 ops or 256 MiB
uncommitted, no entry can travel in a view-change message, and a backup must be able to take entries
from any peer.

**Options.** These were compared on paper, before any code.

1. *Send every view's first op; truncate on `StartView`.* One mechanism, but the message grows with the
   age of the log. Truncating before the replacement has arrived also needs the checksum of the new last
   entry, which may be only on disk, or damaged: a disk read in the middle of the view change.
2. *Raft's backward probing.* No history, but a round trip per view at best, and only the primary can
   answer.
3. *A bounded history, and truncation only when the replacing entry arrives.* The history holds every
   view with uncommitted ops and the last 16 committed ones. An entry is accepted from anyone if it has
   the viewstamp that the history gives its op, or if it is older than the history and its sender says
   that it is committed. The replacing entry carries its parent's checksum, so truncation needs no read.

**Choice.** Option 3 (`replica/target.rs`). A backup following a view and a new primary fetching the
selected log are then the same code, and live `Prepare`s and repair responses are the same message.
There is always a replacing entry, at the latest the `ViewStart`.

**Consequence: the primary keeps no retransmission state.** It sends each range once, to the peers that
it hears. A backup that sees a gap, or a peer's higher head for too long, pulls. A dead backup therefore
costs the primary nothing, and a backup that cannot hear the primary catches up through the others with
no further mechanism.

**A first idea that was dropped:** deriving the history from the WAL scan alone. Damage that covers a
`ViewStart` makes the boundary ambiguous, and the only safe answer is to declare the replica empty, which
turns "a different range is corrupt on every replica" into a permanent outage. The history is therefore
written to the superblock before the entry that changes it. The cost is one superblock write per view.

**The window was wrong at first.** One 2 MiB window paced every transfer, so that catch-up would not disturb
commits. A view change with 5,000, 50,000 and 131,072 uncommitted ops then took 3, 5 and 9 round trips. No
commit can be disturbed while the cluster waits for that very range, so uncommitted entries now get a 64 MiB
window and the replication lane: 3 round trips at each size.
