# Log time stopped after a demotion and a restart of three replicas of six

- **Found by:** an independent tester (a model).
- **Symptom:** With correct clocks, all entries had one timestamp, and the ledger refused new ids after a minute.
- **Cause:** [Demoted voters count toward clock majorities](A10-demotion-lowers-clock-majority.md), so three voters could start a view but no steady clock.
- **Fix:** If no majority is heard and no heard voter has a steady clock, all heard voters start a provisional one. They must be as many as a majority of the voters that are not demoted.
  Raising it still takes a majority of all.
- **Test:** `three_restarted_voters_of_six_advance_log_time_after_a_demotion`.
- **Cost:** If all of those voters boot with clocks that are ahead, so is log time, until `reset-time`. They see the same as after a longer outage, so no rule serves both cases.
  `wrong_clocks_of_the_only_restarted_half_do_not_advance_log_time` is expected to fail.
