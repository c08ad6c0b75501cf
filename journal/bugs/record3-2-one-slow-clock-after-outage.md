# record3-2: one clock that is behind holds log time after a total outage (open)

- **Found by:** an independent tester (a model).
- **Symptom:** four replicas of six restarted after 70 s, one with a clock that was 10 minutes behind. Log time lagged, the ledger refused
  every id, and `reset-time` failed.
- **Cause:** log time starts from the time that a majority of the configured voters has reached. With a bare majority running, that is the lowest clock.
- **No automatic fix exists:** the replicas see the same as if they had restarted at once and three clocks of six were ahead. Log time must not
  advance then, which `demotion_does_not_make_three_wall_clocks_of_six_a_majority` checks, also for a reset by an operator whose clock is ahead too.
- **Way out:** start a further voter, or correct the clock and run `reset-time`.
- **Test:** `one_clock_that_is_behind_among_a_restarted_majority_does_not_hide_an_outage` is expected to fail.
