# A34: a removed replica that no member dials waits for ever

**Found by** a review of the documents (a model). **Open.**

**Cause.** The lower id of two replicas dials, and members do not dial a removed replica. One whose id is above all members' never learns of its removal.

**Untried fixes.** Members could dial removed addresses indefinitely, which disturbs whatever reuses them. A replica without a link could dial lower ids, which needs a change of the transport.

**Test.** `removed_replica_with_the_highest_id_stops_when_it_returns` is expected to fail.
