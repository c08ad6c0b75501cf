# Storing chunks

## Problem

Up to 600,000 immutable chunks of up to 1 MiB are written and freed beside the WAL, and `apply` reads
small ranges of them. Space must be reused, not deleted, and opening must not read the content.

## Options

Compared by reasoning; only the last of each table was built.

| Content | Why not |
|---|---|
| One file per chunk | A metadata commit per write, and deletion raised the WAL's p99 to 283 ms |
| Append-only segments with compaction | Copies long-lived chunks, such as a day of ids, again and again |
| Power-of-two size classes | Wastes up to half, and space stays in its class |
| **One file, consecutive blocks, best fit** | Chosen. With random sizes and lifetimes a test bounds the files at 1.25 times the peak content |

| Index | Why not |
|---|---|
| A header before each chunk | Opening costs one read per chunk: 600,000 at 60 µs are 36 s |
| A log of changes with snapshots | Needs compaction, and one damaged record affects all later ones |
| Locations in the manifest | Manifests must be equal on all replicas |
| **Fixed slots in pages, in two files, updated in place** | Chosen: 0.33 s to open, and a lost page loses 84 chunks |

Its cost is scattered updates. Freeing a random 1% of 600,000 chunks dirties over half of the pages; the
writes are merged into 256 KiB ranges and take 0.18 s with the scan. The benchmark scenarios should have
thousands of chunks, so an index below 1 MB (an estimate).

Each block has its own checksum. A table of checksums at the start of a chunk would keep the content
aligned, but needs a second read per range, or 4 KiB of memory per chunk.

## A stronger guarantee than the trait asks for

`ChunkStore` allows a freed chunk to reappear damaged after a crash. But `write_chunk` skips a chunk that
is listed. If a later checkpoint produced the same content again, it would rely on overwritten blocks,
and after a power loss on all replicas that could be true of every copy. So blocks are reused only when
the cleared slot is durable in both files.

## Wrong guess: allocation is free beside a disk read

Whole 1 MiB chunks were read no faster than 64 KiB ones. Reusing the aligned buffer per thread, and
changing nothing else, gave this (three alternating runs):

| Buffer | 64 KiB | 1 MiB |
|---|---|---|
| New for each read | 493-814 MB/s | 491-566 MB/s |
| Reused | 678-802 MB/s | 1,361-2,651 MB/s |

The file is not zero-filled ahead. First writes run at 167-562 MB/s against 241-977 MB/s for reused
space, but nothing waits for a single chunk write, and filling would double the bytes.

## Evidence

8,000 seeds each of crashes and of arbitrary faults pass against a model. Two planted faults were caught:
reusing blocks before the index is saved, and not restoring invalid copies of pages.
