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

Unsaved records have no index. The first query that meets a full page builds a Bloom filter of its accounts, on the query's thread. Sharing 1,800 pages for each
query would have cost the apply thread 1,800 cache misses, so it keeps them in shared blocks of 32.

Ops from before the index are scanned in bounded steps. That is slow but complete, and needs no migration that replicas would have to agree on. Indexing them in the background is not built.

## Running balances

A cursor carries the totals. Otherwise each page of a busy account would start from a past balance, which reads all of its transfers up to the next copy of the totals.

## All accounts at one op

Using the index for each group would read nearly every page of the journal 153 times, because a page has sides of most groups. Keeping sums on a replica would
make a read stateful. The client instead reads up to 8 million accounts with totals of later ops, and subtracts the later postings of all of them in one pass.
