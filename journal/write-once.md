# Writing a large payload once

## Problem

With records of 1 KiB, the plain log reached 0.6 times the rate of `ultima_cluster`. Both filled the disk, and vsrlog wrote 2.1 bytes for each
byte: one to the write-ahead log and one to the history. One subscription read at most 450 MB/s.

## Options

| Option | Verdict |
|---|---|
| The log's files become the history | They differ between replicas, so the archive, repairs, transfers and backups would all change. |
| The log has only a reference, and the payload goes to the history | A segment has only committed records, and is named by its hash. |
| Reflinks | ext4 has none, and the two formats have their checksums at different offsets. |
| A segment's file is replaced by hard links to the log's files and a map | Chosen. Everything above `SegmentFiles` sees the same blocks, so no stored byte of earlier releases and no message changes. |

| Question | Chosen | Not chosen |
|---|---|---|
| How are the bodies found? | The log's writer keeps 116 bytes for each body of 16 KiB or more. A search of the segment proves each match with the client's checksum. | A hint from the state machine needs a new method, and a wrong one would damage every replica's copy. Comparing with the files would read what the link saves. |
| How is a body recognized? | By the hash of 4 KiB after its first 64 bytes. | The first version used 32 bytes, which are equal in all records of the library's own benchmark. |
| Who counts the users of a file? | The file system. `Disk::count_links` has no default, because a wrapper that reported 1 would recycle history. | Counts of our own must survive deletions out of order, resets and rolled-back files. The price is that a copy without hard links is five times as large. |
| What protects the map? | The segment's own block checksums, which it stores. Each 64 blocks have a record of their own, so a read needs no cache, and damage stays local. | Recomputing the checksums would bless damaged data. |
| How is damage repaired? | Blocks from a peer go to an ordinary file of the segment, which takes precedence where it is not zero. | Rewriting the whole segment would discard a block that is only unreadable for now. |

A linked file cannot be recycled, so the log writes to newly allocated space, which costs a commit of the file system's journal for each record. Only
a segment of at least 4 MiB whose bodies fill three quarters of their part of the log is linked. Small appends and the ledger keep recycling.

The first version had these defects.

| Defect | Fix | Not chosen |
|---|---|---|
| The local budget counts the sizes of segments. A segment of 4.8 MB kept a file of 64 MiB under a budget of 16 MiB (`reports-3`). | A replica with an archive links nothing. | The budget is divided by the offsets in the replicated index, and the linked files differ between replicas. A limit on the files' size would still leave their padding uncounted. |
| Without an archive, the same segment kept 14 times its size after a trim. | Large bodies must fill half of the linked files. A checkpoint that ends early in a file copies its last segment. | Punching holes needs to know the ranges that the log and the other segments still use, and a mistake would destroy data. Deleted records were [removed later](#removing-trimmed-records). |
| A file system that accepts `link` and always reports one name made the log recycle linked files, which lost records. | The count is checked after each link. | |
| A full disk could not repair one block, because the segment's own file was allocated up to that block. | The file is sparse, and its first 128 blocks may use the reserve. | Without a limit, a few missing links would empty the reserve. |
| A deletion stopped at a missing link, and left the later ones. | It continues past up to 64 missing names. | |

The measurements below precede these fixes, and had no archive.

These are still written twice: everything in a cluster with an archive, requests below 16 KiB, a request with several batches of a `LogWriter`, a request that spans two segments, and the replay after a restart.

## Removing trimmed records

A file of the log has 64 MiB and a segment about 15, so the first retained segments linked a file that began with trimmed records. Before the links, a trim
left only the trimmed part of one segment, and the log's own files until they were recycled.

| Option | Verdict |
|---|---|
| Overwrite or punch the start of the file | The log may still use it, and a wrong offset destroys the only copy. |
| End a segment wherever a file of the log ends | Segments are replicated, and the files differ between replicas. |
| Copy the segment into its own file in place | A torn block there takes precedence over the intact block of the map. With one replica, that loses records. |
| **Copy to another name, sync, rename, and delete the links** | Chosen. Each block is verified first, and a damaged segment keeps its links until it is repaired. |

The local history worker decides from stored facts, so a restart needs no record of its own. If a segment's first file has a deleted record, that file also has
every retained record before the segment. So a segment is copied if the offset of its first body in that file is at least seven eighths of the size of the retained segments before it.
The search ends at the first linked segment for which it is less. It also covers a segment that is written after the trim, and records that were trimmed before any checkpoint had them.

A trim therefore copies between one and about five segments, at the pace of a state transfer. A retention that trims at every checkpoint of 256 MiB should write about
a sixth more. That is an estimate, and was not measured.

The first version copied the first segments of every log, because the plain log deletes the history before op 1 at each checkpoint.

## The subscription

The limit was the pacer of history reads, at four times `transfer_rate_mib_s` for an idle log. An idle log now has no pacing. The next limit
was one block of 512 KiB for each round trip, because only the reply tells where the next block starts. A reply now names the first ops of eight blocks, and a
consumer that waits on a fast link gets up to seven fetches ahead. Larger replies would have kept the read, the transfer and the consumer serial.

## Measurements

`vsrlog-compare` with three replicas and records of 1 KiB on one disk of a dedicated 32-vCPU machine, in alternating runs of 10 s without steal time.

| System | Records/s | p99 (ms) | Written MB/s | Read back and compared (records/s) |
|---|---|---|---|---|
| Before | 188,000; 162,000 | 737; 1,012 | 1,202; 1,058 | 163,000; 181,000 |
| Linked, with new files zero-filled until the first trim | 286,000; 262,000 | 274; 261 | 1,127; 1,024 | 704,000; 739,000 |
| `ultima_cluster`, with a quarter of the records in flight | 240,000; 281,000 | 48; 45 | 769; 893 | |

The zero-filling follows the rate of the log, and was a fifth of those writes. It now stops with the first link.

These runs of 8 s have the final build, on another such machine.

| System | Records/s | p99 (ms) | Bytes written for each byte |
|---|---|---|---|
| vsrlog | 289,000; 303,000 | 226; 235 | 1.08; 1.07 |
| `ultima_cluster` | 197,000; 306,000 | 100; 34 | 1.00; 1.08 |

**The goal of 1.2 times the peer's rate is not shown.** Both now write each byte once, at about 1 GB/s, which is what this disk takes. Only fewer bytes than the payload could gain more.
With records of 64 bytes, vsrlog had 3,380,000/s in one run of 4 s, and `ultima_cluster` 881,000 on the first machine. That is 3.8 times, and the goal is five.

**The subscription misses its goal of 1.5 GB/s.** The comparison read 720 to 760 MB/s from the disk and 965 MB/s from memory, where a profile had its own check of the records at about three
quarters of a core. `examples/benchmark.rs` read 634 MB/s directly after its appends, with all replicas in its process. The limit of that run was not profiled, and the two changes were not timed separately.

A later profile of that example, with the files in memory on a busy machine, found three stages of equal cost.

| Stage | Processor time for each GB | Largest parts |
|---|---|---|
| The client's one thread | 0.85 s | The kernel 35%, AES-GCM 13%, copies 6%, the checksum 5% |
| The replica's thread for that connection | 0.8 s | The kernel 40%, AES-GCM 11%, copies 11% |
| The query threads, in parallel | 0.8 s | The kernel 50%, copies 12%, checksums 7% |

The first two are serial, so at that cost one connection carries at most about 1.2 GB/s. Decryption, one copy and the checksum alone would allow about 4 GB/s. The rest is spread over the
kernel and the handling of each packet. The goal therefore needs fetches from several replicas, with a client thread for each. That was not built.

On a dedicated machine, single runs read 770 MiB/s from memory and 476 from the disk. With 15 fetches ahead instead of 7, they read 747 and 554. That was not kept, because it doubles the
memory of each fast subscriber, and one run does not establish the gain.
