# payments-1: ids that share a millisecond slow commits and restarts

- **Found by:** a model that derived transfer ids from a settlement date.
- **Symptom:** with 4 million such ids, a batch took 110 to 220 ms instead of 10. With 30 million, a restart took over five minutes.
- **Cause:** the index told the ids of a millisecond apart by 24 bits of a hash, and the filter by at most 32. After a restart, 83% of the new
  ids matched one of 30 million, and each match read the disk on the apply thread.
- **Fix:** from format 6 on, such ids have [an index and a filter with 44 bits](../crowded-milliseconds.md).
- **Tests:** `crowded_ids::` in the ledger's `state_machine` tests. The three that count reads fail with `LEDGER_TEST_FORMAT=5`.
- **Open:** ids that an earlier format has stored keep their 24 bits, so their millisecond stays slow until it leaves the window.
