# links-1: slow links between all zones repeated handovers

- **Found by:** an independent tester (a model). The fix of [record-7](record-7-primary-with-slow-links.md) caused it.
- **How it showed:** With 3 Mbit/s between zones and records of 1 MB, primaries handed over repeatedly for stalled replication.
- **Cause:** Only the reason of the current view suppressed further handovers, so any view with another reason allowed the next one.
- **Fix:** Each replica that learns of such a handover keeps a deadline across views. A primary extends it while it is stalled.
- **Test:** `view_with_another_reason_allows_no_second_handover_for_slow_links`.
- **Cost:** Any primary whose links become slow within 60 s of such a handover stays while its stalls recur. Backups do not extend the
  deadline, so a view change more than 60 s later allows one more handover.
