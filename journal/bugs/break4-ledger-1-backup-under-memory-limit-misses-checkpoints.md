# break4-ledger-1: a backup under a small memory limit misses every checkpoint

- **Found by:** an independent tester (a model).
- **Symptom:** With one thread and a slow S3 server, it failed after ten attempts on a busy ledger. The fix of operator3-3 caused this.
- **Cause:** The limit on threads also applied to the chunks, which the next checkpoint frees.
- **Fix:** Chunks have at most 1 MiB, and are copied by eight threads under any limit.
- **Test:** The reproduction `break4-ledger-1`.
- **Cost:** A backup of a ledger under a limit of 256 to 768 MiB peaks at 92 to 158 MiB instead of 79 to 105.
