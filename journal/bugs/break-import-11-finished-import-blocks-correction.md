# break-import-11: a finished import blocks its correction after a reset

- **Found by:** an independent tester (a model).
- **Symptom:** An import and its correction finished before version 2 of the ledger, with log time 30 days ahead. After `reset-time`, the next
  correction was refused for 30 days as "an unfinished import". This is a cost of the fix of break-import-6.
- **Cause:** A correction's attempt has unused ids for the rows that were paid earlier, so it counts as unfinished.
- **Fix:** An attempt of transfers has finished if its own decisions and the earlier payments are as many as the rows of its file.
- **Test:** The reproduction `break-import-11`. That of `break-import-6` shows that an unfinished attempt still blocks its name.
- **Cost:** None. An attempt of balances does not record its accounts, so a corrected import of balances can still block its name
  (the reproduction `break-import-11b`, which is expected to fail). So can a correction that omitted a row with a duplicate reference.
