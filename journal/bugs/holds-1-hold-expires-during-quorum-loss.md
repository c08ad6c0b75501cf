# holds-1: a hold expired, and a unique reference paid twice, while the primary had no quorum

- **Found by:** an independent tester (a model).
- **Symptom:** Two of three replicas were down for 15 s. A hold of 12 s had expired when they returned, although no post could commit in between.
- **Cause:** A timestamp counted as continuous if the primary's process had run for that long, whether or not it could commit. Running time, and with it every timer and age, therefore included the outage.
- **Fix:** `replica/time/service_time.rs` measures the time in which the primary could commit, and a larger advance needs a `TimeStep` entry. An outage is 1 s
  without a commit, while the primary lacks a quorum or has an uncommitted entry, so it covers hung disks and one-way partitions. No entry kind or rule of `apply` changes.
- **Test:** `time_without_a_quorum_does_not_count_toward_a_timer`, `one_way_partition_adds_no_running_time`, `time_with_hung_disks_does_not_count_toward_a_timer` and
  `entries_that_are_appended_during_an_outage_add_no_running_time` in the simulator's hazards, and the reproduction `holds-1`.
- **Cost:** Up to two entries a second during an outage with requests, whose timestamps are then up to 500 ms old. An outage counts toward ages only after the grace period, as a restart does.

`one_way_partition_adds_no_running_time` also passes without the fix. The other three fail without it.

## Options that were rejected

- Admitting nothing during a stall needs no steps, but a backlog of uncommitted entries is a required behavior.
- Omitting the whole wait for a slow commit stops all timers if every commit takes over a second. So the first second of each such wait counts.
- A step alone omits the idle time before the outage too, up to 10 minutes. A link that flaps more often would stop an idle cluster's timers, so a `TimeMark` entry precedes the step.

## A second bug

The test with hung disks first failed because the timer was late. The pause after a timer's entry was as long as that entry had taken, including its
wait for the commit, so an outage of 20 s delayed all timers by another 20 s. The pause now counts from the commit.
