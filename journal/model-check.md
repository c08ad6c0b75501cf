# Making the restart rules exhaustively checkable at six replicas

## Problem

The restart rules had survived only random schedules of an abstract model. Six replicas are the case
that matters, because quorums of 3 and 4 overlap in one replica. The aim was a complete search at that
size with restarts, erasures and rollbacks, as close to the real code as possible.

## Reading the code first

Reading `replica/` before modelling it found no error in the voting, recovery or read rules, and three
elsewhere. The model would have found none of them, because each lies outside it:

1. Storage kept the commit number but lowered the view when the superblock was lost. `learn_commit`
   assumes that a sender's view is at least the view of its commit, so a replaced primary could apply
   a divergent entry.
2. With two replicas, an erased primary leaves the cluster waiting for good, although the backup holds
   every commit.
3. `ViewStart` took its timestamp without the quorum of clocks that requests need.

## The real `Replica`

Expected to be hopeless, and it is at six replicas with a fault (stopped at 12 million states for one
view). It is tractable below that, if nodes are interned by their `Debug` output and each transition of
a node is computed once.

The first attempt did not finish even three replicas, one view and no fault (2.3 million states in
10 s). The jitter generator of `repair` advances on every event, so every duplicate message made a new
state. Ignoring it and three counters left **81** states.

It is kept because it alone fails when the code is wrong. With the bounds of `cargo test`, edits to the
core gave:

| Edit | Result |
|---|---|
| Confirm to any boot of the primary | caught after 2,025 states |
| Count unconfirmed votes | caught after 2,163 |
| No larger quorum | caught after 2,512 |
| Verified without being listed | caught after 2,664 |
| Verified at `ViewStart`, ignoring the primary's answer | caught after 16,783 |
| A restarted replica is verified | caught after 2,266 |
| Boot in the head's view instead of the stored view | **missed** |

The last edit is a small rollback, which the protocol tolerates once. A primary that forgets its view
probably needs an unsynced `ViewStart` to do harm, and writes here sync at once.

## The abstract model

All figures are for six replicas and unlimited faults. ">" is a search stopped after 10 to 15 s. Changes
in one row were not measured separately.

| Change | 1 view, 1 request | 2 views, 1 request |
|---|--:|--:|
| Logs as a tree, sorted replicas, eager acknowledgements and answers, merged view change | > 4.4 M | > 5.8 M |
| Ignore plain restarts; grant the recovery quorum until a later view; empty replicas sync only to recover | | > 1.7 M |
| Select any higher log, so that replicas sync only to acknowledge | 8,370 | > 2.5 M |
| One "has answered" bit per replica instead of a set of responders per probe | | 1,754,689, complete |
| Number views without gaps | | 1,692,216 |

The first row was a guess at "enough". It was wrong: the states were not interleavings of messages but
history, namely who had answered whom, and which lagging replica held which prefix. Sets of responders
also defeat sorting as a canonical form. Removing the last of them alone halved the search with two
views and no request (383,903 to 192,186 states).

Those reductions give replicas more freedom than they have, so their counterexamples can be impossible:
without the confirmation, the coarse model lets a second replica start a view. Hence three abstract
levels instead of one. Counterexamples come from the detailed levels and the large bounds from the
coarse one. Recovery stays non-atomic at every level, because an atomic one would assume away the
schedule of Michael et al.

Checking "would any quorum select a log without a commit" in every state adds one view's selection at no
cost in states, and is why most counterexamples need only one view.

## Wrong guesses

- Commit-by-counting gave no counterexample at six replicas with 3 views, 0 requests and 0 faults (997,430
  states, complete). In a new cluster a replica acknowledges only once it holds a `ViewStart`, so the
  old entry has to be a request. With one request it takes 3.7 million states, or 19,340 at three replicas.
- Removing the confirmation also removes the one-boot rule, so the shortest counterexample is a view that
  starts twice. The delayed vote of an erased replica appears only with rollbacks switched off.
- `sometimes` properties cannot see a restart followed by recovery, which returns to a visited state.
  Reachability is recorded on transitions instead.
- Random walks with similar weights for all steps never truncated a log or committed a request in the last
  view at six replicas, stepwise. Weights and a pace for new views fixed the coverage, but 10,000 walks
  still miss three removed rules.
- `stateright` keeps searching briefly after a violation and may overwrite the path with a longer one.
  Counterexamples are cut at the first violating state.

No rule turned out to be unnecessary, and the design needed no change.
