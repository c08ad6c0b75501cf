# clients1-5: concurrent `limits` commands undo each other

- **Found by:** an independent tester (a model).
- **Symptom:** `limits --reference-age 30days` and `limits --max-holds 1000` both exited with 0, and the age was back at its old value, so references were forgotten early.
- **Cause:** The command read all three limits and wrote them back.
- **Fix:** Operation 32 replaces the limits only if they are the expected ones, and the command repeats its read and write until that holds. The operation is part of
  version 2 of the ledger. Until that version is active, the command still writes unconditionally, because a refusal would also meet a new cluster with one replica down.
- **Test:** `concurrent_changes_of_different_limits_all_take_effect`, and the reproduction `clients1-5`.
- **Cost:** None.
