# Small requests with large changes exceeded the memory limit

- **Found by:** An independent tester (a model).
- **Symptom:** With `memory_limit_mib = 256`, 100 requests that each wrote 10 MB to an embedded store took 1 GB on every replica.
- **Cause:** The checkpoint interval followed only the number and size of the requests, and all changes since a checkpoint stayed in memory.
  Writing or restoring a checkpoint made a further copy of them.
- **Fix:** Changes [spill to temporary files](../spilled-changes.md), checkpoints stream them, and their measured size counts toward the interval.
- **Test:** `burst_of_large_changes_and_its_restart_stay_within_the_memory_limit`.
- **Cost:** A crash while spilled changes enter the store makes the next start compare every page.
