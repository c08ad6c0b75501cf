# `reset-time` kept a lead of up to 3 s

- **Found by:** the simulator.
- **How it showed:** Log time was still 725 ms ahead after a successful reset.
- **Cause:** A reset lowered the timestamp only if it led by twice the tolerance, which grows with the adaptive timeout.
- **Fix:** The threshold is removed. Using the configured timeout in it would have left 1.1 s.
- **Test:** `reset_removes_a_lead_of_any_size`.
- **Cost:** A reset on a healthy cluster can lower the timestamp by the difference between two correct clocks.
