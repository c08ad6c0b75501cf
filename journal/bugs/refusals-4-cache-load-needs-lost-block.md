# refusals-4: the chunk cache needed a lost block that no request needed

- **Found by:** an independent tester (a model).
- **Symptom:** one block was lost on all replicas, and clients repeated an id in another block of the same chunk. The seventh repetition and all later ones
  got `data_damaged`. With 12 concurrent clients, all replicas stopped replying, also after a restart.
- **Cause:** `ChunkCache::read_ranges` adds the whole chunk to the seventh read of that chunk, and failed if this optional load failed.
  The seventh read could be that of a committed entry, which the primary's check had passed.
- **Fix:** after a failed load, only the requested ranges are read. That chunk is not loaded again until the next checkpoint.
- **Test:** `repetition_with_intact_blocks_does_not_depend_on_a_lost_block_of_the_same_chunk`.
  `check_conformance` [now accepts](../loosened-checks.md#the-conformance-check) such a repeated read.
- **Cost:** a failed load in the apply of an entry waits 1 s for a repair, once per chunk and checkpoint. The other chunks of that call stay uncached too.
- **Other optional reads:** the loader of the id filter and the client's prefetch already ignore a failure. The plain log and the history store have no read-ahead.
  Two remain, found by reading and not reproduced. A page of an export fails if a tree node that only its hints need is lost with its mirror.
  A committed `prefetch_transfers` waits for its blocks like the batch that follows it ([ledger-11b](ledger-11-lost-block-stops-commits.md)).
