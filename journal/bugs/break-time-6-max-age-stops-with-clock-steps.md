# break-time-6: `--max-age` stops on a quiet log whose clocks step

- **Found by:** an independent tester (a model).
- **Symptom:** The clocks stepped forward by 35 ms between appends. With `--max-age 5s`, all 13 records of 36 s remained. Release 0.2.0 keeps two.
- **Cause:** `append.rs` puts a `TimeMark` before a step only if a timer is due. Otherwise the whole idle time counts as the jump.
- **Fix:** The `TimeMark` entry precedes the step also without a pending timer. That costs one entry for each step.
- **Test:** `idle_time_before_a_small_clock_step_counts_toward_ages`, and the reproduction `break-time-6`, `holds/max_age_stops_with_small_clock_steps.py`.
