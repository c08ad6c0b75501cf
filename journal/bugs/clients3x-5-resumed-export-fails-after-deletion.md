# clients3x-5: a resumed export fails after its last op is deleted

- **Found by:** an independent tester (a model).
- **Symptom:** The consumer had all transfers of that op, resumed at the last one, and got `Trimmed`.
- **Cause:** Nothing shows that this transfer was the last of a deleted op.
- **Fix:** Before it reports `Trimmed`, the export reads that op from the write-ahead log. It continues if the entry has the consumed timestamp, and the consumed transfer is the last item of its request.
- **Cost:** One read of an entry, only where the export would have failed. If that read fails or times out, the export reports `Trimmed`.
- **Still open:** The log may have trimmed the entry, the op may be an expiry, or its request may end with items that the export omits, such as retries. Only the deleted history could
  show that no transfer followed, and continuing could skip one. The ledger would have to record the last deleted position, which changes its replicated state. That was not built.
  A Rust consumer can use `skip_consumed_op`, and any consumer can start at the next op.
- **Tests:** The reproduction `clients3x-5`. `clients3x-5b` has a retry, and is expected to fail.
