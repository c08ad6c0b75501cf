# Log time under wrong clocks

## The problem

At `a1dde4d` a timestamp was the primary's wall clock, kept within 500 ms of the median of the heard clocks. Clocks
more than a second behind the log were left out of that median, so that one clock in 1970 could not freeze log time
where only two were heard. Reproductions showed three faults:

- When the correct clocks stepped back by 600 ms to 1.2 s, or one of them crashed, all of them were left out, and a single
  wrong clock was the median. A plain log with a 30-day retention deleted 29,541 of 30,000 records.
- A majority that was wrong for 3 s moved log time for good, because timestamps never decreased.
- The ledger then refused every current id, also after the clocks were corrected and all replicas restarted.

The simulator missed them because its checker stopped checking as soon as a second clock was off by 500 ms, and
80% of the seeds had only one wrong clock.

## Choosing the timestamp

The options below were compared on counterexamples. Only the last was built.

| Option | Why not |
|---|---|
| The time that a majority of wall clocks has reached, and nothing else | With two replicas, or with a zone down, one clock that is behind freezes log time, and the ledger refuses ids a minute later. A wrong majority is adopted at once |
| Limit each timestamp to the previous one plus the elapsed time plus a tolerance | The tolerance compounds. At 500 ms per batch, a jump of a month is adopted within hours under load, or sooner |
| Each backup continues the log's time on its monotonic clock, and the primary takes a quorum of those | A feedback loop: each round trip loses the one-way delay. Taking the maximum instead lets the errors of fast clocks accumulate for ever |
| A steady clock per replica, which only wall clocks and an operator can step | Chosen. It has no feedback from the log |

Two separate limits apply. The primary's steady clock holds back jumps. A quorum of `max(wall, steady)` holds back a
primary whose own clocks are wrong; the maximum lets a replica with either clock behind still vote for the true time.
That quorum is a replication quorum, because half of six replicas can commit, but adopting a jump takes a majority.

Corrections to the first design:

- **A start from disagreeing clocks must be provisional.** Two replicas of which one is behind at boot start from the
  earlier clock. Its correction then looked like a jump, and cost 10 minutes of refused transfers. The same holds
  if all clocks boot behind the log, as after the loss of their batteries.
- **So must a copy that the own wall clock limits.** Seed 15625 had one clock two years behind. That replica restarted, copied
  the one peer that it heard only up to its own clock, and then outlived the others, which took its time for confirmed.
- **A monotonic jump needs the wall clock's confirmation.** Otherwise one jump on a single replica moves log time ahead.
  The steady clock advances by a long step only as far as both clocks do.
- **A suspended machine is not a jump.** `CLOCK_MONOTONIC` stops during a suspension, so a cluster on a laptop would have
  waited out the delay after each. The server adds the difference to `CLOCK_BOOTTIME`. No test suspends a machine.
- **A larger jump must not inherit the delay of a smaller one.** The replica adopts only the smallest offset of the whole delay.

The delay of 10 minutes is a trade-off without a measurement: a correct jump costs that long a refusal of transfers, and
a wrong one that lasts longer leaves wrong timestamps in the log. `reset-time` ends either.

One case has no solution: if one of two replicas boots with a clock that is behind, the other is fewer than a quorum.
Log time then continues from the last entry, and lags by the outage.

## A second reading

A reread against the requirement found that two of the choices above were wrong. Scripts reproduced both.

**A provisional clock followed any jump.** With three of six clocks a year ahead at boot, a jump of a fourth was adopted at once. The
correction of a clock that is behind looks exactly the same, so its immediate adoption had to go.

| Option | Why not |
|---|---|
| No provisional state | A voter that boots late could not outvote a clock that is behind, although nothing has jumped |
| The primary remembers each voter's first offset | It misses jumps before the first heartbeat, and a restart loses it |
| Each voter reports its wall clock without the forward jumps since its boot, and the clock is final once all voters are heard | Chosen: 8 bytes per heartbeat. It also covers a jump before the first view |

The cost is that a cluster that starts before its clocks are synchronized lags for the delay, or until `reset-time`.

**`max(wall, steady)` let monotonic clocks vote alone.** At twice the rate, log time was 4 s ahead after 4 s. Slewing the steady clock
toward the wall clocks would keep log time running through a backward jump, but a drift during a partition looks like such a jump afterwards.
So a majority of the wall clocks now caps log time, and it stands still while they are behind, as at `a1dde4d`.

The checker had excused both cases. It now excuses a fast monotonic clock only beside a wall clock that is ahead, and a start only
from clocks that were ahead at boot. Two planted bugs survived 2,500 seeds at first. Fast monotonic clocks needed a drift that is long and leaves
the wall clocks alone (seed 1,831). A trusted monotonic jump is now hidden by the cap, until the wall clocks jump too (seed 676).

**A reset returned archived ids to the ledger's window.** The random history test read released chunks in its first seeds once it
stopped excusing resets.

| Option | Why not |
|---|---|
| Keep the window above what was released | The time of a checkpoint is no input of `apply`, so replicas would answer differently |
| One floor above all ids that have left the window | An id from the wrong future would leave the floor there |
| Keep ids from the future resident | Ops are released in order, so one such id would pin years of history |
| Ranges of closed id times, with the window in a gap between them | Chosen. New ids are refused while the true time passes a closed range, so it applies only with an archive |

The changed schedules of that test exposed an older fault. A deleted id from over two days ahead was freed once its time had passed, but
lay above the floor, so a lookup denied it and a second reset could have executed it again. Such a deletion now closes those times too.

## Deleting by age

An outage and wrong clocks at boot cannot be told apart, so both are withheld from ages for a grace period of running
time. That time must be a function of the log. A field in each entry would have changed the disk format. Instead, the
difference at a `ViewStart` or `TimeStep` entry is a jump, and every other difference is running time. The primary appends
a `TimeStep` whenever log time outruns its own running time, whatever the cause.

| Option | Why not |
|---|---|
| One deadline that each jump restarts | Every view change is a small jump, so frequent ones would stop the retention for ever |
| A list of all jumps | Unbounded, and copied into each `ApplyContext` |
| One "settled" timestamp for the state machine | After a weekend's outage, new records would also be kept two days longer. Records stamped in the future would block the retention for years after a reset |
| Two groups of jumps and the last reset, behind `get_age(op, timestamp)` | Chosen: 72 bytes, and no state in the state machine |

The simulator found that requests before the first known time have the timestamp zero, and so an age of 57 years (4
of 4,748 seeds). They now age from the first timestamp. A script found that the context lacked the running time since the
previous entry, so a grace period ended one request late.

## Recovery

Keeping timestamps monotonic, with an offset that only the state machine sees, would have left subscribers, backups and
`inspect` in the future. So a reset lowers the timestamp itself, in a `TimeStep` entry. Its body is its parent's timestamp,
because storage derives a bound for a damaged parent from the child.

Backups still hold the old steady time, and the next primary would return to it. Heartbeats therefore count resets, and
the entry waits until a majority has the new count.

## Planted bugs

Ten are caught within 700 seeds. Two survived 4,000 seeds at first. Dropping the quorum limit showed only once the simulator
had a fault in which both clocks of one machine run fast together, since peers correct either clock alone. Keeping a backup's steady clock across a reset
was no bug at all: clocks with an older count are ignored, so the primary outvotes it. The patch now leaves the count unchanged.

## Transfer ids

`Uuid::now_v7` keeps the highest time that it has seen, behind a lock that a fork can inherit. The replacement reads the
clock in each call and keeps only a counter in one atomic. Python reseeded its generator after a fork, but from `rand`'s
thread-local generator, which the fork had copied too, so two children drew the same bits. It now asks the operating system in each call.
