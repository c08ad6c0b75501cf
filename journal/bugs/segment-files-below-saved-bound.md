# Files of deleted segments were never freed

- **Found by:** the simulator (seeds 168768, 553889, 693466 and 791540 at commit `190fa81`).
- **Symptom:** up to three segment files stayed after their deletion.
- **Cause:** a replayed checkpoint created a file below `unlinked_end`, which was lowered only in memory. After a crash, no
  boot looked for that file.
- **Fix:** the lower bound is saved before the file is created.
- **Test:** `file_below_the_deleted_segments_is_recorded_before_it_is_created`.
- **Cost:** one write in that case.

## After a lost write

If the disk lost that write, the file still stayed. Each boot now probes the deleted numbers below the bound, four in each step of the local worker and the newest
first, and lowers the bound to any file that it finds. A listing would be quicker, but `Disk` lists no subdirectories. The test is
`file_of_a_deleted_segment_below_the_saved_bound_is_freed`. The cost is two failed `open` calls per boot for each deleted segment.
