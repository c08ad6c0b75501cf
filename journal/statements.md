# Statements and the day's close

## Problem

Finding nine rows of one account among 12 million transfers took an export of 3 to 4 s, and past balances ran at 11 a second.
Accounts could not be listed, and 8,000 past balances among 40 million accounts took 1.5 CPU seconds, or two CPU hours for a close. The apply thread
had no time for an index: two random writes for each transfer would cost as much as its totals.

## The index

The snapshot thread writes one entry for each account and page of the journal. The options for where those entries live:

| Option | Result |
|---|---|
| One history run for each checkpoint | Not built. At 150,000 transfers/s, a month has 52,000 checkpoints, and a statement would read from each. |
| Open runs for each group of 262,144 accounts, merged into the history when the group's totals are copied | Chosen. A history run has about 8 entries for each account at any rate, and the groups take turns. |
| The same, but only at that turn | A group that receives all traffic would collect 320 million entries among 40 million accounts. A group therefore also closes its runs at 12 MiB. |
| Closing only by size | Under uniform load, all groups would merge in one checkpoint. |

A prototype that numbered the pages and used Elias-Fano coding took 4.0 to 5.5 bytes per transfer. It needs a table from page numbers to chunks, a further round of
reads, and a reverse search for a range of ops. An entry here has the last op of its chunk and the index of the page, in the journal's own packing. By calculation, that takes
2 + 20 + 6 bits for each side, or 7 bytes per transfer.

The keys begin with the group and then the op, so that a query lists only its own runs, in either direction.

Unsaved records first had a Bloom filter for each page. [`payments-day.md`](payments-day.md) describes the index that replaced it, and the cache of the stored index.

## The cost of the index

One build ran with and without the writing of index runs and samples, alternately. Each run took 14 s on three replicas with 4 million accounts and three or four checkpoints, in memory, on 12 cores of a busy machine.
All reached their rate. The index costs about 7% of the replicas' CPU time. The latencies vary too much to show whether it stays within the goal of 3%.

| Scenario | Index | p50 (ms) | p99 (ms) | Cores of the replicas |
|---|---|---|---|---|
| `mission` | On | 4.30, 4.83, 4.38 | 9.5, 10.5, 10.4 | 0.70, 0.85, 0.74 |
| `mission` | Off | 4.02, 4.41, 4.59 | 9.6, 7.8, 11.1 | 0.65, 0.73, 0.75 |
| `million` | On | 3.79, 3.79, 3.54 | 7.1, 11.5, 8.5 | 3.93, 4.35, 3.84 |
| `million` | Off | 3.65, 3.78, 3.79 | 9.3, 8.7, 8.8 | 3.92, 3.97, 3.41 |

## History from before the index

Those ops are scanned in bounded steps, which is slow but complete, until they are indexed.

| Option | Result |
|---|---|
| Each checkpoint indexes some of the old journal | Not built. It would wait for the archive, and one lost block would stop all checkpoints. |
| Each replica builds a private index | Not built. It needs files, checksums and repair outside the library's store, and local disk for all of an archived history. |
| A client reads the entries, sorts them and submits them through the log | Chosen. The runs are ordinary history, and a lost block stops only the indexer. It needs the operator's certificate, as `import-log` does. |

The spans descend, so one op still separates the indexed ops from the others, and the search is unchanged. A span is accepted in parts, each only if it directly follows
the previous one. Any client can therefore resume after the last accepted entry, and of two concurrent clients one is refused and waits.

The first version lost the parts that were accepted before the first checkpoint with an index, because it wrote them before that checkpoint had set the boundary.
`tests/old_index.rs` found that. Samples of totals are not added to old history.

One replica of `da86d9a9` stored 30 million transfers among 4 million accounts, in memory. After the upgrade it was killed three times, each 5 to 6.5 s after its start. It then indexed a span of
128 MiB, or 8 million transfers, in 5 to 6 s, and the history grew from 699 to 808 MiB. The statements of 31 accounts, with 3.5 million rows, had the same bytes before and after.

## Running balances

A cursor carries the totals. Otherwise each page of a busy account would start from a past balance, which reads all of its transfers up to the next copy of the totals.

## The totals at the start

Among 40 million accounts, a first page from a past time took 16 ms for a quiet account, which decoded the whole copy of its group's totals. It took up to 11 s for a busy one,
which read all of its transfers up to that copy.

| Option | Result |
|---|---|
| Sums in the index after every 64 entries of an account | Not built. The checkpoint would fetch the amount of each posting, and a merge would need the sums of accounts that are busy only across several runs. |
| The totals after every 64th transfer of an account | Not built. `apply` would need a counter for each account, and checkpoints would store it. |
| The totals of both accounts of one in 64 transfers, chosen by a hash of the op and the offset | Chosen. An account's next sample is 64 of its transfers away on average, and 300 at the 99th percentile. By calculation, it takes 0.3 to 0.5 bytes for each transfer. |

A copy of totals now has a directory, so one account decodes about 16 KiB of it. The client reads the first totals during the search. The nodes of the history's tree for a round of pages are
loaded in parallel, and a search by time reads 32 KiB of a chunk at a time. Reading the whole chunk had put it under the pacer of exports.

The example `statement_benchmark` checked and timed 200 pages of up to 100 rows for each of eight accounts, from the busiest to the quietest. It ran against one idle replica with 10 million
accounts and 60 million transfers, on a disk that other programs used. Each row is one run.

| Version | Medians (ms) | p99 of the busiest account (ms) | p99 of the others (ms) |
|---|---|---|---|
| Samples and the directory | 4.7 to 8.0 | 174 | 7 to 32 |
| The search by time reads parts of a chunk | 2.7 to 4.5 | 99 | 4 to 18 |
| Unsaved blocks outside the ops are skipped | 3.1 to 5.2 | 8.4 | 6.9 to 11.0 |

A later run had 40 million accounts and 500 million transfers in 16 GB, on one idle replica with its directory in memory, so it includes no disk latency. All 1,600 pages were right. The medians
were 3.2 to 4.0 ms, and the p99 5.2 to 6.9 ms. One account's slowest page took 100 ms, and those of the others 5.7 to 9.1. `trial-balance` of the latest op took 3.2 s there.

## All accounts at one op

Using the index for each group would read nearly every page of the journal 153 times, because a page has sides of most groups. Keeping sums on a replica would
make a read stateful. The client instead reads up to 8 million accounts with totals of later ops, and subtracts the later postings of all of them in one pass.
