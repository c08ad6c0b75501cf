# Three wrong clocks of six advanced log time

- **Found by:** a review of the documented limits.
- **How it showed:** After a demotion, three wall clocks that were a year ahead moved log time. Without one, three machines did so if both of their clocks ran fast.
- **Cause:** The majority left out demoted voters. And a replication quorum of clocks sufficed even when all six were heard.
- **Fix:** Every configured voter has one reading, and majorities count them all. A replication quorum suffices only while at most a majority is heard.
  The simulator's checker counts configured voters too.
- **Tests:** `demotion_does_not_make_three_wall_clocks_of_six_a_majority`, `fast_clocks_of_half_of_the_voters_do_not_advance_log_time`.
- **Cost:** Three running voters of six adopt no jump. `reset-time` does that for them after a demotion. They also started no steady clock, which is [undone](state-1-log-time-stops-after-demotion.md).
- **Still open:** Three machines whose clocks both run fast, while at most one other voter is heard. Alone they see the same as three correct machines, and with a fourth the same as
  three correct machines and a slow one. Holding log time there would make the ledger refuse all ids under faults that the cluster promises to survive.
  `fast_clocks_of_the_only_running_half_do_not_advance_log_time` is expected to fail.
