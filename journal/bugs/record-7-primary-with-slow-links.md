# record-7: a primary whose links carried little more than heartbeats was not replaced

- **Found by:** an independent tester (a model).
- **Symptom:** with the primary's links at 200 kbit/s, an append of 1 MB got no reply in 30 s, and no replica was ready.
- **Cause:** only heartbeats decided whether a primary had a quorum.
- **Fix:** a primary hands over if nothing has committed for two health timeouts while a replication quorum has not received
  its entries. Idle links show no bandwidth, so the successor may be no better. It therefore yields neither for a stall nor
  for distance until it has had no stall for 30 health timeouts.
- **Tests:** `primary_with_slow_links_hands_over`; `slow_links_between_all_replicas_cause_at_most_one_handover` guards
  against repeated view changes.
- **Cost:** if all links are that slow, one needless view change, which may resend the entries in transit. A nearer replica
  whose links stay slow can become the primary again after 60 s, and stall commits for another 4 s.
- **A first attempt** covered only entries, and the reproduction still failed in 2 of 10 runs: with a backup as the entry point,
  the request did not reach the primary, which looked idle. An entry point now reports an unconfirmed submission, and each backup
  that has received a body from it repeats the report. Only a repeated report counts, so an entry point whose own links are slow
  deposes nobody (`entry_point_with_slow_links_causes_no_view_change`).
- **Limit:** a primary that commits other requests at least every 4 s stays, however slow its links are.
