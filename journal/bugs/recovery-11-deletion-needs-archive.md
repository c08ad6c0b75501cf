# recovery-11: `delete-history` timed out while the archive was down

- **Found by:** an independent tester (a model).
- **How it showed:** The command failed if its bound was in history that only the archive held.
- **Cause:** The client needed a timestamp from that history.
- **Fix:** If that read times out, a deletion by op proceeds without it. The ledger then assumes the latest timestamp that the ops can have, and reads
  lower that to the first kept transfer. A deletion by time in that history still fails, because only the archive can tell its op.
- **Test:** `archived_ops_are_deleted_while_the_archive_is_down`.
- **Cost:** It takes one timeout. Until the next deletion, the times between the last deleted and the first kept transfer count as deleted.
