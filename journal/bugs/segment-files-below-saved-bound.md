# Files of deleted segments were never freed

- **Found by:** the simulator (seeds 168768, 553889, 693466 and 791540 at commit `190fa81`).
- **Symptom:** up to three segment files stayed after their deletion.
- **Cause:** a replayed checkpoint created a file below `unlinked_end`, which was lowered only in memory. After a crash, no
  boot looked for that file.
- **Fix:** the lower bound is saved before the file is created.
- **Test:** `file_below_the_deleted_segments_is_recorded_before_it_is_created`.
- **Cost:** one write in that case.
