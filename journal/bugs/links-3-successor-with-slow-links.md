# links-3: a second primary with slow links was not replaced

- **Found by:** an independent tester (a model).
- **Symptom:** after a handover for stalled replication, the successor's links became slow within 60 s. An append of
  1 MB got no reply in 30 s, while `status` called the cluster serving.
- **Cause:** each stall renewed the hold against another handover, even if the handover had ended the first stall. A replica that
  restarted long afterwards also began a hold when it learned the reason of the view.
- **Fix:** the successor hands over if its first stall comes more than two health timeouts after the start of its view. That time doubles
  with each such handover. Heartbeats say whether the hold still lasts.
- **Tests:** `successor_hands_over_if_its_links_become_slow_later`, `replica_that_learns_of_an_old_stall_hands_over_for_a_new_one`;
  `handovers_end_if_all_links_are_slow_and_large_requests_are_rare` guards against repeated view changes.
- **Cost:** one byte of the heartbeat. If all links are slow, further handovers: see [epochs-5](epochs-5-third-slow-primary-stays.md), which changed this rule.
- **Still open:** a successor whose links are slow from the start stays, because it sees the same as if all links were slow.
  `successor_hands_over_if_its_links_are_slow_from_the_start` is expected to fail.
