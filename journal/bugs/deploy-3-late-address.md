# deploy-3: the documented unit gives up if the network is 8 s late

- **Found by:** an independent tester (a model).
- **Cause:** a failed bind or lookup was fatal, and `RestartSec=1` exhausted systemd's five starts in 10 s.
- **Fix:** `start` polls `Replica::check_addresses` until it succeeds or a stop signal arrives, and the unit has no start limit.
  `Replica::start` still fails at once, because its caller could not cancel a wait.
- **Test:** `start_waits_for_a_missing_address_until_sigterm`.
