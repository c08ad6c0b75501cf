# Ids from wrong clocks close their time for new ids (partly fixed)

- **Found by:** a review of the documented limits.
- **How it shows:** With an archive, ids were decided over two days ahead, and `reset-time` ran. When the true time reaches them, the ledger refuses new ids for as long as the clocks had been wrong.
- **Cause:** Those ids are archived. `apply` may not read the archive, so it cannot tell a new id of that time from a repeated one.
- **Attempt that failed:** With an unlimited `MAX_RESIDENT_LEAD_MS`, such ids stay pinned on the local disk, and new ids are accepted. That worked for one future id. With 100 batches
  their copy exceeded its limit, and a deletion left 12 MB. No later history would then be released until their time came, which can be years, so the disks would fill.
  A fix needs a copy that proceeds over several checkpoints.
- **Fix:** From format 5 on, the window counts the ids that resets leave above it. While a checkpoint can copy them all, which is up to 26,214 to 335,544 ids
  depending on the budget, they stay resident at any lead and their times stay open.
- **Cost:** Those ids are copied until their time has passed: up to 1 MiB whenever a checkpoint releases as much, or else 1/64 of what it releases.
- **Still open:** More ids than that, and ids that had left the window before the reset.
- **Tests:** `current_id_is_accepted_at_the_time_of_an_archived_future_id`. `current_id_is_accepted_at_the_time_of_more_future_ids_than_a_checkpoint_copies` is expected to fail.
