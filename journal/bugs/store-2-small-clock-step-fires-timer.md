# store-2: a small step of the wall clocks fired a timer early

- **Found by:** an independent tester (a model).
- **Symptom:** The clocks stepped forward by 0.9 or 1 s, and a timer of 1.5 s fired after 0.6 to 0.8 s.
- **Cause:** An advance counted as continuous up to the primary's running time plus twice the clocks' tolerance, about 1.1 s.
- **Fix:** The limit is the service time plus 25 ms. Monotonic clocks measure that, so a step of a wall clock gets a `TimeStep` entry.
- **Test:** `small_steps_of_wall_clocks_do_not_fire_a_timer_early`, and the reproduction `store-2`.
- **Cost:** One or two entries for each step of over 25 ms. A smaller step still counts as running time.

## What failed

The primary's monotonic clock alone would make timers four times as long in `wrong_monotonic_clock_of_the_primary_does_not_move_a_timer`, so the peers'
steady clocks count if they give more. The first version then fired a timer 1 s early when the peers adopted a jump, which moves those clocks. They are now ignored
from the second half of a jump's delay on.
