# A34: a removed replica that no member dials waits for ever

**Found by** a review of the documents (a model). It never learned of its removal.

**Cause.** The lower id of two replicas dials, and members do not dial a removed replica.

**Fix.** The dial requests of [operator-3](operator-3-voter-missed-replacement.md). A member stops dialing 10 s after the last one.

**Test.** `removed_replica_with_the_highest_id_stops_when_it_returns`.

**Cost.** As for operator-3.
