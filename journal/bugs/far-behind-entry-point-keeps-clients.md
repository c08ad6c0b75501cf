# An entry point keeps its clients at any lag during an overload

**Found by** reading the recommendation of entry points, after the [runs on six machines](../six-machines.md) had a p99 of 37 to 65 s.
That it caused those figures is a guess.

**Cause.** Slow replicas are excluded only while the impaired ones are a minority, and a backlog counts as an impairment. Under overload, no replica
was therefore excluded, however far it fell behind. An entry point answers only what it has applied.

**Fix.** A replica that takes the health timeout to reach an op that half of the replicas had processed is always excluded.

**Test.** `third_slow_entry_point_is_excluded_once_it_is_a_health_timeout_behind`.
