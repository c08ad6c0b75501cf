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

**Cost.** Two rejection reasons on the wire, and a timer task for each stale read. A replica that fails during a slow answer
is left after 2 s instead of 0.4 s. A replica whose own link is slow delays one answer in full, and is then avoided.
