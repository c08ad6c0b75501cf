# epochs-5: a further primary with slow links stayed

- **Found by:** an independent tester (a model).
- **Symptom:** the links of a third primary became slow 4 s after the second handover. No reply came in 30 s, while `status` called the cluster serving.
  The same happened 20 s after a congestion of all links.
- **Cause:** after the fix of [links-3](links-3-successor-with-slow-links.md), one early stall of a successor forbade every handover in its view, and each stall renewed the hold.
  So did a later view with another reason, such as a view change that failed in the congestion.
- **Fix:** a stall is new after two health timeouts without one, at any time of any view. The doubling time now defers the handover for a new stall instead of forbidding it.
  It has no upper bound while the hold lasts, so it outgrows the interval between requests if all links are slow.
- **Tests:** `third_primary_hands_over_if_its_links_become_slow_soon`, `primary_hands_over_if_its_links_become_slow_after_a_congestion_of_all_links`.
- **Cost:** if all links are slow and stalls are over 4 s apart, a handover for each doubling. Each one discards the entries in transit.
  An independent tester (a model) measured up to four more handovers in 110 s, and slower appends meanwhile, with appends of 1 MB on links of 0.8 to 2 Mbit/s (yields-2).
  Timeouts did not clearly increase: with six replicas at 0.8 Mbit/s on a loaded machine, an append exceeded 90 s in 5 of 12 runs with the fix, and in 4 of 12 without it.
- **Still open:** a successor whose links are slow from the start of its view (links-3).
