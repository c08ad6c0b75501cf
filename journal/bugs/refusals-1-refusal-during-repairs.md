# refusals-1: a batch gets `data_damaged` while its repairs make progress

- **Found by:** an independent tester (a model).
- **Symptom:** 56 MB of the primary's history were damaged, and the round trip to two intact backups was 60 ms. A batch of 8,000 repeated ids was refused after 4.2 s,
  although each block was repaired within one round trip. `docs/ledger.md` gave the timeout per block.
- **Cause:** `record_failed_reads` has one timer per request, and each retry of this one failed at another chunk.
- **Fix:** the manual now gives the timeout for all blocks of a request. The behavior is unchanged: the refused batch has no effect, and a retry succeeds after the repairs.
  A timer per block would make all other writes wait for the sum of the repairs, which was 22 s here.
- **Test:** `unreadable_request_is_refused_after_the_repair_timeout_and_is_checked_again_later` covers the timeout, for one chunk.
- **Cost:** none.
