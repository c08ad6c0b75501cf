# A slow backup ended early under a burst of writes

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` succeeded at an op before the one committed at its start, without any fault.
- **Cause:** That of history-1: reused segments read as one damaged range.
- **Fix:** That of history-1. The backup retries with the newer checkpoint.
- **Test:** `damage_across_the_checkpoint_fails_an_incremental_backup`.
- **Cost:** None.
