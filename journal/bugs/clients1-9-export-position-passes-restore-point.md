# clients1-9: a Python export's position passes a restore point

- **Found by:** an independent tester (a model).
- **Symptom:** A consumer stored `position` after a cancelled idle wait. After a restore to an op after its last transfer, it got `LostHistoryError`,
  although it had consumed nothing that was lost.
- **Cause:** `python/vsrlog/subscription.py` adopts `TransferExport::get_next_op`, which passes ops without transfers.
- **Fix:** The `position` of a Python export advances only with its transfers, as it always did without a cancellation. The open export keeps its own progress.
- **Cost:** None.
- **Test:** The reproduction `clients1-9`.
