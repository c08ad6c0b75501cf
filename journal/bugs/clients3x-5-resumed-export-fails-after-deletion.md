# clients3x-5: a resumed export fails after its last op is deleted

- **Found by:** an independent tester (a model).
- **Symptom:** The consumer had all transfers of that op, resumed at the last one, and got `Trimmed`.
- **Cause:** Nothing shows that this transfer was the last of a deleted op.
- **Fix:** Before it reports `Trimmed`, the export reads that op from the write-ahead log. It continues if the entry has the consumed timestamp, and the consumed transfer is the last item of its request.
- **Cost:** One read of an entry, only where the export would have failed. If that read fails or times out, the export reports `Trimmed`.
- **Replaced:** The ledger now [records the last deleted transfer](../last-deleted-transfer.md), which also covers trimmed entries, expiries and retries.
- **Tests:** The reproductions `clients3x-5` and `clients3x-5b`, which has a retry.
