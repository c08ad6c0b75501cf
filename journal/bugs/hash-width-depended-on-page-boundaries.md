# The hash width depended on page boundaries

- **Found by:** a load with repeated ids of mixed times, under restarts. No release had the bug.
- **Symptom:** a correct replica wrote another checkpoint than its peers, and stopped as diverged or refused reads.
- **Cause:** `WidthSelector` took the age of a millisecond from its middle span. Spans end at the boundaries of record pages, and a restore
  starts a new page. Near the threshold, replicas that had restored different checkpoints therefore selected different widths.
- **Fix:** it uses the middle record.
- **Test:** `crowded_ids::hash_width_does_not_depend_on_page_boundaries`. The earlier test of restores gave all records one timestamp.
