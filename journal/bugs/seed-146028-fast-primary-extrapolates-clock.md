# Two fast machines of four advanced log time without a limit

- **Found by:** the simulator.
- **How it showed:** Timestamps followed the two fast wall clocks after a third voter had crashed.
- **Cause:** The primary extrapolated the crashed voter's last reading with its own fast monotonic clock, for its adaptive timeout. The
  resulting timestamps exceeded the fourth voter's margin. That voter took them as proof that its wall clock was behind, and copied the fast steady clocks.
- **Fix:** A reading is extrapolated for at most the configured timeout, which is within every replica's margin.
- **Test:** `fast_primary_does_not_advance_log_time_with_the_reading_of_a_crashed_voter`.
- **Cost:** A timestamp can lag by the adaptive part of the timeout while heartbeats are missing.
