# Subscriptions filled a narrow link with copies

**Found by.** An independent tester (a model).

**How it showed.** Ten `tail` commands on 100 Mbit/s received 490 MB to print 65, and three failed.

**Cause.** The client repeated a query after 250 ms and abandoned it after 400 ms, while its answer was arriving. Each
repetition got a whole answer.

**Fix.** A replica reports unacknowledged answers every 100 ms, and ignores repetitions of their reads. The client neither
repeats a read nor asks another replica while it gets reports. It abandons no attempt, and a subscription or export keeps its
attempts across a timeout. `tail` and `export` continue after a timeout with answers in transit.

**Test.** `subscription_receives_a_batch_that_takes_longer_than_its_timeout`,
`read_is_not_repeated_while_its_replica_reports_progress`.

**A failed attempt.** With only the periodic reports, and a change of the replica after each slow answer, one `tail` got 33% of
2 Mbit/s. The first report waited in the link's queue behind the answer, and each new connection overflowed that queue. So a report
also precedes each large answer, and a client changes its replica for slowness at most every 30 s. A lost report
blocks the later ones, so the transport also tells the client of arriving data.

**Cost.** Two rejection reasons on the wire, 128 bytes for each large answer, and a timer task for each stale read. A poll leaves a
replica that fails during its answer after up to 5 s instead of 0.4 s. A replica whose own link is slow delays at least one answer in
full before it is avoided.
