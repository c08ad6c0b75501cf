# clients1-9: a Python export's position passes a restore point

- **Found by:** an independent tester (a model).
- **Symptom:** A consumer stored `position` after a cancelled idle wait. After a restore to an op after its last transfer, it got `LostHistoryError`,
  although it had consumed nothing that was lost.
- **Cause:** `python/vsrlog/subscription.py` adopts `TransferExport::get_next_op`, which passes ops without transfers.
- **Fix:** None yet. The tester's suggestion: A subscription of the plain log has `consumed_position` for this case.
- **Test:** The reproduction `clients1-9`, `writer/export_position_is_lost_after_idle_wait.py`.
