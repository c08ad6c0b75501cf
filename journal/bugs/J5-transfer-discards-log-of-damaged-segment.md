# A transfer discarded the log that could compute a segment that was damaged everywhere

- **Found by:** The simulator, in 1 of 9,500 seeds.
- **Symptom:** The only voter's segment was damaged. A standby had its entries, unapplied, and replaced them with a later checkpoint.
- **Cause:** A transfer ignored its peers' reports of damage.
- **Fix:** While no linked peer reports an intact history, a transfer begins only once the replica has applied its committed
  entries and saved their checkpoint, or cannot. The peers then repair their segments from it.
- **Test:** `replica_computes_a_segment_that_is_damaged_everywhere_before_it_discards_its_log`.
- **Cost:** Such a transfer begins later, by the time that applying the old log takes.
- **Later:** The transfer [also waits if the damage is undetected](../verification-before-discards.md).
