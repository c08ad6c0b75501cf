# An export waited for a replica that crashed during its answer

**Found by.** An independent tester (a model).

**How it showed.** A page took 5.2 s, or failed with a timeout of 3 s.

**Cause.** Since [datapath-1](datapath-1-copies-fill-link.md), an announced answer kept the client from asking another replica
until the connection closed.

**Fix.** The client asks another replica too once the first has sent neither acknowledgements nor data for half a second. The first
attempt stays in flight and counts as in transit, so a short outage of a slow link does not end `tail` or `export`.

**Test.** `announced_read_moves_to_another_replica_only_if_neither_acks_nor_data_arrive`.

**A failed attempt.** With a check of the progress only every 400 ms, one page took 1.56 s on a loaded machine. It is now every 50 ms.

**Cost.** A link that delivers nothing for half a second can receive a copy of the answer from another replica.
