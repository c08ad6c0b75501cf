# Bugs that the simulator found

Each has a script in `crates/vsrlog-sim/tests/regressions.rs`, which fails without the fix. The seeds
are those of the driver at the time, and no longer reproduce the schedules.

## 1. A transient read error stopped the cluster for ever

Seeds 1,197 and 27,736; no progress.

One failed read marked an entry as damaged, and only a copy from a peer could clear the mark. The
entry was in the selected log and had no other copy, so every view change waited for it,
although the disk had long been able to read it again.

Fix: `replica/salvage.rs` reads unrepaired entries again once per timeout, and rewrites them if that
succeeds. A read error during the boot scan is still remembered by storage until the next restart.

Test: `entries_are_read_again_after_a_transient_error_on_every_replica`.

## 2. An intact copy older than the view history was refused

Seed 4,621; no progress.

The primary had a damaged, committed op 5 from a view that had left its history. The only other
replica held op 5 but had commit number 4. An entry was accepted by its viewstamp or by its sender's
commit number, so the primary refused the copy. The stale replica could not raise its commit number
either, because it needed op 5 from the primary for that.

Options: a longer history only moves the limit. Letting the stale replica verify its suffix against
the next entry fails when the suffix ends in a divergent entry. The choice: the damaged replica reads
the `parent_checksum` of the entry after the damage, and accepts the entry with that checksum from
anyone. That goes backwards at about one op per timeout, and runs only when normal repair is stuck.

Test: `entries_older_than_the_view_history_are_repaired_from_a_stale_replica`.

## 3. Late heartbeats let one wrong clock move the log's time

Seed 2,727; a timestamp 894 s ahead, which every later entry inherits.

The median ignores clocks that are behind the head's timestamp, so that a slow clock cannot hold it
back. A late heartbeat carries an old reading and looked like such a clock. With the peers ignored,
the primary's own wrong clock was the median.

Options: requiring fresh heartbeats would stop the log's time on links whose round trip exceeds
`max_clock_offset_ms`. The choice: a clock is ignored only if it is behind even after adding the
longest time that its heartbeat can have been in transit, which the echo gives. A late reading now
stays in the median, where it can only make a timestamp earlier.

That bound relies on monotonic clocks. A wrong wall clock together with a wrong monotonic clock is two
wrong clocks, so the checker no longer bounds timestamps in such seeds.

Test: `late_heartbeats_do_not_leave_a_wrong_clock_alone`.

## 4. Retries resonated with a loss whose period is the heartbeat interval

Found by two scripts in `tests/hazards/progress.rs`, not by the driver; no progress in 60 s.

The repair timeout had jitter, but every timer expires at a tick, and ticks were exactly 5 ms apart.
A loss during the same three quarters of every 5 ms thus met every `RequestRange` retry and every
`StartView`, which has no jitter of its own. A real machine's timers drift, so this needs a precise
one, but progress should not depend on that.

Fix: each tick comes after 90 to 100% of the heartbeat interval, which moves the phase of all timers
at once and costs 5% more heartbeats. It also ends the lockstep of the simulated replicas, on which the
setup of `late_heartbeats_do_not_leave_a_wrong_clock_alone` had relied: it now waits between its two
restarts.

Tests: `p11_repair_does_not_resonate_with_periodic_loss` and
`p11_control_messages_do_not_resonate_with_periodic_loss`.

## 5. Backups with a full log refused the `ViewStart` entry

Found by `p14_view_starts_with_every_log_full` in `tests/hazards/progress.rs`; no read in 60 s.

A backup with a full log takes no entries while its checkpoint is being written, which bounds its log.
That included the `ViewStart` of a new view. With every log full and the checkpoints slow or blocked by
a full disk, a failover thus ended in a view that never committed, and reads stopped as well as requests.

Fix: a backup that holds every committed entry takes the rest of the log up to `ViewStart` regardless
of space, which is at most one pipeline. Exempting everything before `ViewStart` would let a lagging
backup fetch any amount, so a backup that lacks committed entries still waits for its checkpoint.
