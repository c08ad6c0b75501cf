# Changing the membership under the restart rules

## Problem

Section 7 of the 2012 paper ends an epoch with a log entry, and starts the next one in view 0 without
any votes. It assumes that a replica which forgets always knows that it has forgotten, and that it
recovers in the right epoch. Here a disk may be silently rolled back, or erased and restarted with an old
configuration file. Reading the restart argument against the paper gave this schedule:

1. The entry commits on three of six voters. The other three and the old primary never hear of the new epoch.
2. A voter of both epochs acknowledges x in the new one, and is then erased.
3. It probes. The old primary and two others answer, so it becomes verified in the old epoch.
4. It learns of the new epoch and votes there as a verified replica, without x.

Within one epoch this cannot happen, because a confirmed quorum has left the old view. In the paper's
design no quorum ever leaves the old epoch.

## Options

All but the last were rejected on paper, before any code.

| Option | Why not |
|---|---|
| The paper's, plus a rule that a recovery under a pending `Reconfigure` entry does not carry into the next epoch | An inherited entry commits only through a later `ViewStart`, which would take the op that the new epoch also assigns. Commit numbers need a cap, and every replica must know whether its uncommitted suffix, perhaps damaged, holds such an entry. |
| Replace the pending entry in each new view instead of appending after it | A crash between the truncation and the append loses an acknowledged entry. |
| Raft's change of one voter at a time, effective when it is appended | It needs adjacent quorums to intersect. R = 3 of 6 and V = 4 of 7 do not. |
| **A committed entry only defines the next membership. The switch is a view change that needs both quorums** | Chosen. |

The chosen design has no pending state. The entry is applied by the executor like any other, the
membership is then a fact that can be gossiped, and the old epoch sees an ordinary confirmed view change.
The safety logic that it adds is one function, `Membership::count_votes`, and the rule that entering an
epoch raises the view.

Its price is that a change needs V of the old voters and not only R, and that every change, even a new
standby, is a view change. In the simulator with default delays, no request takes 10 ms during any of the
18 changes that replace six voters, and each change starts exactly one view. A primary that stays a voter was later
allowed to keep its view; see [continued-views.md](continued-views.md).

## Smaller decisions

- **View numbers continue across epochs.** Ordering by (epoch, view) is cleaner, but every comparison of
  views in the client, the executor and storage would have had to change. The cost is one needless view
  change when a replica that is far behind holds a higher view number that never started.
- **Voters leave in two steps.** Otherwise a removed voter must know when its vote is no longer needed,
  which is the paper's `EpochStarted` exchange.
- **Ids are reused, and the address tells two holders apart.** The superblock had room for 64 ids without
  reuse, which a cluster that replaces its six machines monthly exhausts in ten months.
- **The first members have no address in the log.** Their configuration files may disagree, as behind the
  network emulator, and a whole cluster can still be moved by editing the file.
- **An empty replica stays silent until a member contacts it.** A membership from its configuration file
  could give it a wrong recovery quorum.
- **The state machine version is part of the membership.** It thereby reaches the superblock, where an old
  binary finds it before it writes anything.

## Model check

It was written before the implementation, as a second model: the first one relies on all replicas being
interchangeable. It takes the result for one epoch as given, and so has no messages. The design needed
no change. Each of its eight rules has a counterexample within 100,000 states.

Three replicas and one standby with three views and one request already have 16 million states. Six
voters complete only with two views, which with the check of one further selection covers a view in each
epoch and the one after. Three larger searches were stopped after four minutes; see `docs/model-check.md`.

## What testing found

| Found by | Fault |
|---|---|
| The first simulator seeds | A read addressed to a replica that was then removed waited until its timeout. It now fails at once. |
| Seed 16,223 of the first 33,000 | The liveness oracle counted on a new member to repair a chunk, although the only voter could not apply the entry that added it. The oracle was wrong. |
| The upgrade test with real sockets | The wrapper that tracks panics did not forward `get_version`, so every replica stopped at the activation. The simulator has no such wrapper. |
| Reading the restore code | A restored log holds the old cluster's memberships, which a replica in epoch 0 would have adopted. A restored cluster now starts one epoch above them. |
| The replacement test with real sockets, once | A network thread panicked when an id was reused while its old dial was pending. It needs two dials that time out in one turn, so the cause was first only inferred. A test with 100 reuses panics in 2 of 10 runs without the fix, and in none with it. |
