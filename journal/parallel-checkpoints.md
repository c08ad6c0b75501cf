# Encoding a checkpoint on several cores

## Problem

A saturated replica spent 169 ns for each transfer on checkpoints, and about 158 ns of that elapsed on one thread. That limits a replica to about 6,000,000 transfers/s.
Only the runs of totals and of the account index were encoded in parallel.

## Changes

No change alters a byte. A test compares a checkpoint of 200,000 transfers with the hash that the serial encoder gave.

| Part | Division |
|---|---|
| The journal | A pass over the first record of each op finds the starts of chunks. Tasks of 32,768 records begin at those. |
| The id index | Tasks of whole milliseconds are hashed and sorted in parallel. If one has over 65,536 records, one thread sorts them all, which bounds the memory. |
| The postings of totals and of the account index | One counting sort now serves both. Up to 16 parts are counted and then scattered in parallel, to disjoint slices of the one buffer. |

Sorting each part into a region of its own would save one pass. But a ledger with one group of accounts would then need a second copy of all postings, so that was not built.

## Measurements

`apply_benchmark --accounts 10000000 --ids 8000 --batches 3000 --transfers-per-s 1000000 --preview-kib 100000 --filter uniform --directory /dev/shm`, once each on a dedicated 32-vCPU machine.
These are means of four checkpoints of 189 MiB, and include the writes, which a replica performs on another thread. The three changes were not timed separately.

| Build | Elapsed | Processor time of the checkpoint's thread |
|---|---|---|
| `0230f188` | 0.88 s | 0.82 s |
| With the changes | 0.57 s | 0.41 s |
