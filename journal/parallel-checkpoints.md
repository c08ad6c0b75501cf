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

The total processor time and the written bytes were not reduced. The encoders take half of the background cores, so a replica with four cores still encodes on one.

## A longer interval under a high load was rejected

An interval of 1 GiB had saved 5.3 bytes and up to 67 ns for each transfer in a benchmark without replication. So the interval was made to follow the rate: two seconds of the log,
from 256 MiB to 1 GiB, and at most 25% more than the previous one. Three replicas ran `peak` at 6,000,000 transfers/s for 12 s, with their files in memory, once each.

| Interval | Transfers/s | p50 | p99 (ms) | Memory (GiB) |
|---|---|---|---|---|
| Fixed at 256 MiB | 6,000,000 | 28 | 120 | 5.8 |
| Following the rate | 5,480,000 | 37 | 2,800 | 7.0 |

The probable cause is the first touch of 1.2 GiB of records and of more log files under load, so a long run might differ. The commit "Lengthen the checkpoint interval under a high load" holds it, and the next one removes it.

## The remaining serial parts

These changes also alter no byte. Together they lowered a checkpoint's elapsed time from 119 to 81 ns for each plain transfer, and from 136 to 99 with holds and references
([one run each](staged-apply.md#measurements)). They were not timed separately.

- The threads that sort the id index also encode its chunks. Only a chunk that spans two tasks is left to the writing thread.
- A period of 4,096 ms has at most four dense runs, so above about 5,000,000 transfers/s some checkpoints sorted and encoded millions of entries on one thread. Such a run is now streamed unless it must be merged.
- The spans of id time are listed in parallel, and the filter is finished beside the account index and the totals.
- The groups of holds and statuses are sorted and merged in parallel, and the journal reads the details of records with a cursor instead of a search.
