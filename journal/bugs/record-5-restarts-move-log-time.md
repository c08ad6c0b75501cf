# Restarts moved log time back

**Found by.** An independent tester (a model).

**How it showed.** 75 restarts at 30 ms of delay left timestamps 2 s behind correct clocks, with false warnings of a
jump.

**Cause.** A starting replica copies its peers' steady clocks, whose readings lack the heartbeat's transit time.

**Fix.** If its own wall clock is ahead of the copy and within the tolerance, it takes the wall clock.

**Test.** `rolling_restarts_do_not_move_log_time_back`.
