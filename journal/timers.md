# Timers

**Problem.** A lease ended only if a client submitted a tick, and the ledger's holds must expire in an idle cluster.

## The clock

The first plan was a deadline of `(op, timestamp, age)`, due when `get_age` reaches the age. It fails on paper, and was not built:

- Such deadlines have no fixed order. After an outage of a day, a hold with 20 hours left sorts before a new lease of one second, and blocks it.
  Every state machine would need one queue for each jump.
- An age can decrease, and it leaps by the whole outage seven days later.

Running time, the sum of the differences of timestamps without jumps, is one `u64` that never decreases. Its cost is that an outage never counts: a hold of 30
days lasts 30 days of service. Counting outages after the grace period would advance a single clock at once, and fire the timers that began after the outage early.

## Where deadlines are stored

A table in the library, with `schedule` and `cancel`, needs a mutable context, its own limit, and a second copy of each of the ledger's holds, written whole at
each checkpoint. Asking the state machine for its earliest deadline needs none of that. Unused, it costs one call for each batch and one addition for each entry.

## When a timer fires

Firing inside whichever entry passes the deadline needs no entry under load, but puts the work before a request's reply, and gives two changes one op. An entry
of its own lets the primary limit the rate: one unapplied entry, then a pause as long as that entry took and at least 10 ms. A deadline that is never removed
backs off to one entry a second. The backoff grows with time and not with the count, so a backlog of equal deadlines starts at the full rate.

The time between the last entry and a view change is a jump. Without `TimeMark` entries, each failover of an idle cluster would restart every timer. One mark a second
would be 86,400 syncs a day for one hold, so the interval is a sixteenth of the remaining time, from 1 s to 10 minutes.
