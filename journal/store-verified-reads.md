# Verifying the reads of an embedded store

A checksum behind each value cannot prove that a key is absent, that a scan is complete, or that a value is not an old one from a freed node. A changed bit in a key therefore
[gave a wrong answer](bugs/store-damaged-key-hides-entry.md). The checkpoint already has a hash for each page of 64 to 128 KiB, which proves all three.

## Options

| Design | Why not |
|---|---|
| Hash the page at each read | A page has up to thousands of entries. |
| Hash a page once, and trust it afterwards | It misses later damage. |
| Cache verified pages | Random reads of a state beyond memory hash a page each. |
| Chain each entry to the key of its successor | It needs descending scans, each insertion rewrites a neighbour, and an old node still passes. |
| A redb `StorageBackend` with a checksum per block | It covers no other store, and an old block still passes. |
| Hash a page once, and keep the first key and a checksum of each block of up to 16 entries or 2 KiB in memory | Chosen. None of the others was built. |

A checkpoint computes the blocks of the pages that it writes, so the apply thread hashes a page only at its first read after a start. A block takes 24 bytes and its first key.
The checksum behind each value is gone. Blocks end between tables, so a read of an empty table, as in `find_earliest_deadline`, fetches little or nothing.

## Repair

Detection was not enough. A damaged key can be out of order in its node, so that a search does not find it and the repair cannot remove it. Such a replica would stop after each
start. An import therefore reads every page back. If that fails, or redb fails or panics, `replace_entries` writes a new file from the intact pages and those of the peers, and
renames it. Deleting the old file first would have been simpler, but its intact pages may be the only copies.

In 4,000 files with a changed bit, a zeroed sector or a misdirected node, no read was wrong, and each store that redb could open was repaired by the start after the detection.

## Cost

These are microseconds from `examples/measure_tables.rs`, with the file in the kernel's cache. Both builds ran at once, three times, without LTO, on 32 cores with a load average
of about 100. Keys are uniformly random, which is the worst case for every cache.

| Operation | 2,000,000 values of 20 bytes: before | After | 400,000 of 1,000 bytes: before | After |
|---|---|---|---|---|
| Ascending insert, with checkpoints | 4.2 to 4.9 | 5.8 to 6.5 | 11 to 14 | 9 to 13 |
| Random insert after a miss | 4.9 to 8.1 | 12 to 16 | 8.3 to 9.0 | 13 to 15 |
| Hit | 3.3 to 4.5 | 9.5 to 15 | 3.6 to 5.7 | 11 to 19 |
| Hit, among the first 60,000 after a start | 3.6 to 5.2 | 24 to 26 | 3.9 to 5.7 | 21 to 34 |
| Miss | 3.0 to 4.1 | 11 to 12 | 3.2 to 5.3 | 11 to 14 |
| Scan of 100 entries | 47 to 72 | 68 to 75 | 131 to 186 | 225 to 247 |

So a point read takes three times as long. A cache of recent blocks would help a queue, which reads its first block again for each entry. It was not built.
