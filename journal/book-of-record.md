# Keeping every transfer

## Problem

The export joined the write-ahead log with the id window. At 150,000 transfers/s the log is trimmed after five minutes, and after a
day the window has forgotten every result. An export needs op order, a lookup needs id order, and only one of them can be the order of the
23 bytes that a record already took.

## Where the records are

| Option | Verdict |
|---|---|
| Keep the runs sorted by id, and add an index from ops to chunks | No cost on the write path. But a chunk holds whichever ops sent ids of its time, so one client whose clock is seconds off makes each page of an export read seconds of history, and a merge of sparse runs mixes ops for good. It is what reads the data of release 0.1.0, so it could be measured (below). |
| Store each request and its results | No encoding at all, but 37 to 47 bytes beside the 23, because account ids are not rows. Not built. |
| A journal in op order, and an index with whole ids | 13.5 bytes for the index, by its column widths. Not built. |
| A journal in op order, and an index of id times with spans of positions | Almost free for ids in time order, and unbounded for many ids of one millisecond. Not built. |
| A journal in op order, and an index of fingerprints (**chosen**) | About 4 bytes for the index. A repeated old id costs a third round of reads. A new late id does not, and the cache now covers six times as many. |

A fingerprint is the id time and 24 bits of a hash. A late batch of 8,000 new ids in a millisecond that has 8,000 then reads 4 journal
pages in vain; with 20 bits it would be 61. The hash has no key, because replicas must agree on it, so a client can make ids collide.
That costs reads and nothing else: equal fingerprints may span chunks, and a test sends 65,536 of them.

Pages have a fixed size and their own layout, so an index entry names a page and the lookup needs no directory of the journal. That also
narrows the columns: within a large op, the op, timestamp and item index take no bits.

`apply_benchmark --accounts 10000000 --ids 8000 --batches 2000 --transfers-per-s 2000000 --filter uniform`, with chunks on tmpfs, on a
machine with a load average of 30 to 50 on 32 vCPUs. The first two rows are two alternated rounds against release 0.1.0, and the others one or two runs. The ids are in time order, which is the best case for the first column.

| | Runs by id | Journal and index |
|---|---|---|
| Checkpoint of 5.8 million transfers, written (MiB) | 141 | 155 |
| Its CPU time (s) | 0.64, 0.65 | 0.84, 0.80 |
| Batch to the reply, p50 (µs) | 118, 121 | 132, 172 |
| Retry of 8,000 consecutive old ids, p50 (ms) | 2.7, 3.1 | 5.4, 4.2 |
| Export on one thread (million transfers/s) | 3.5 | 6.1, 5.7 |
| Balance before 16 million transfers (s) | 3.8 | 0.16, 0.14 |

The write path pays 2.4 bytes and about 30 ns per transfer, on the checkpoint's thread. In a profile, half of that time was the copies and page
faults of the history's segments. At 40 million accounts the peak memory rose from 4.35 to 4.95 GiB.

The first export ran at 3.0 million transfers/s. Its prefetches of accounts were interleaved with their use, which `ledger-tables.md` had already
found too slow; bursts of 64 doubled the rate. A capture first copied the open page to the heap, and paused for up to 14 ms at its first touch. The copy now comes from the pool.

With six replicas and the machine otherwise idle, `mission_export` at 10 million accounts exported 6.7 million transfers/s for 10 s at a p99 of 6.8 ms, where
release 0.1.0 without an export had 5.2 ms. With 20 other cores busy it was 5.3 million and 18 ms. Two alternated rounds of `peak` on the busy
machine show nothing: p99 13 and 26 ms before, 80 and 14 ms after, and 12.0 and 12.7 cores of replicas against 10.9 and 14.7.

## From rows to account ids

A record names accounts by row, and memory only had the map from id to row.

| Option | Verdict |
|---|---|
| 8 bytes of hash per row, and the existing table | 320 MB at 40 million accounts and three cache misses. A reader at low priority would hold the lock that `create_accounts` needs. |
| Read the field chunks on demand, with a cache | A followed export of uniform transfers needs all of them anyway, and a lookup of a recent id would wait for the disk. |
| Keep the packed field chunks in memory (**chosen**) | 16 bytes for a random id and 2 to 3 for a sequential one, one miss, no lock. A restore keeps the bytes that it has read. |

## Past balances

| Option | Verdict |
|---|---|
| Keep every run of increments, and a full copy now and then | A few point reads, for 5 to 8 bytes per transfer for ever. |
| Copy each group's totals once in four transfers per account, and subtract backward from the next copy (**chosen**) | At most 2 bytes per transfer. At 40 million accounts a query scans up to 160 million records, at any age. |

Going backward needs no history before the op, so it works next to a deleted range, on migrated data, and from the live totals. Copying only
changed groups looked like a saving, but then a query must know since when a group is unchanged, and the worst case is the same.

## Old ids and deletion

`apply` must not wait for an archive, so it still answers `id_out_of_window`, and the client looks the id up. That is exact, because the
record of an id outside the window cannot change at that op.

The first plan for deletion raised the window's start above the deleted ids. It would have trusted a timestamp from the client for safety, and
could have refused current ids. Instead a deletion hides ops at once, and a checkpoint frees only what it has released by its own records.

## Log time that goes back

The ring of slices assumed a window that only moves forward: an id of the year 2090 takes the slot of a current one. A map in place of the
ring would need a scan at each eviction. The ring is instead rebuilt from the unsaved records when time goes back, and again when it
reaches ids that were left out. Ids more than two days ahead are released, or one wrong clock would keep all later history on the local disk.

## Checks

Seven planted faults each fail `tests/state_machine/history.rs`: no rebuild of the ring, a release by an interval's first id, a deletion that
does not wait for the window, no floor for deleted ids, equal fingerprints that end at a chunk, no scan of unsaved records for an old id, and a sum that takes one op too many.
The fifth survived at first, because the test's colliding ids filled exactly one chunk.
