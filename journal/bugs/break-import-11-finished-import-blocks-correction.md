# break-import-11: a finished import blocks its correction after a reset

- **Found by:** an independent tester (a model).
- **Symptom:** An import and its correction finished before version 2 of the ledger, with log time 30 days ahead. After `reset-time`, the next
  correction was refused for 30 days as "an unfinished import". This is a cost of the fix of break-import-6.
- **Cause:** A correction's attempt has unused ids for the rows that were paid earlier, so it counts as unfinished.
- **Fix:** None yet.
- **Test:** The reproduction `break-import-11`, `files/finished_import_blocks_correction_after_reset.py`.
