# progress-1: retries move the primary, and earlier handovers delay a failover

- **Found by:** an independent tester (a model).
- **Symptoms:** With reads of 2 ms on every disk, clients that repeated stored ids caused two handovers among three replicas, and three among six.
  Four hung disks, 20 s apart, kept their primaries for 0.9, 2.3, 8.4 and 33 s, and the last one stopped all writes for 27 s.
- **Cause:** Other sessions commit while the primary's executor checks a request, so each long check looked like lag. To end those handovers, the backoff applied to all lag.
- **Fix:** The primary's lag excludes its checks. Lag that begins in a working view is then evidence again, as are hung writes, and neither has a backoff. A check counts as a stall after 4 s, with the backoff.
- **Cost:** If only reads hang, and a check is the first to need one, the handover takes 4 s instead of 0.5 s.
- **Rejected:** Counting each completed read as progress would keep a primary whose reads take a second each.
  Exempting lag from the start of a view too let handovers repeat for ever in `handovers_end_if_the_read_for_one_request_is_slow_on_every_primary`.
- **Tests:** `reads_of_a_second_cause_no_handover`, `lag_from_before_a_read_causes_a_handover_however_many_preceded_it`.
