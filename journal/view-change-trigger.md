# Who decides that a view ends

**Problem.** A view should end only on V complaints, the next primary should be alive, connected and up
to date, and a cluster without a quorum should not run up its view number. The first design relays
complaints, and lets every replica that holds V of them compute the next view.

**What that needs.** Relayed complaints need ages, so that they expire; gossip that adds up only holding
times keeps them alive too long. Replicas with different knowledge of the links also choose different
next views, and the highest wins whether or not its primary is any good.

**Choice.** Only the would-be primary decides (`replica/election.rs`). It needs V complaints heard
directly and links to the voters that it would need. Those are the same replicas, so relaying adds
nothing: any voter that it can reach can also complain to it. Candidates rank themselves from the same
heartbeats, and each better candidate delays a replica by a third of the timeout, so a disagreement costs
20 ms or one view number that never starts.

The first design's rule that "a resignation counts as V complaints" also needs no code of its own. A backup that hears
the offer complains, and one that does not hear the primary complains anyway.

Only control messages are relayed, through one hop, which is what recovery without a link to the primary
needs. `StartView` is a fact about a view, so any backup passes it on.

**Pauses.** Timeouts run on a clock that advances by at most three heartbeat intervals per step. Without
that, a stall of the whole machine would make all six replicas complain at once when they wake.
