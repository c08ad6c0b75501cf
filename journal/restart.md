# The time of a restart, and the ledger's memory

## Problem

A replica with 40 million accounts answered 5 to 17 s after its start; the aim was 2 s. Keeping the history had also added 0.5 GiB of memory, and an
empty ledger reserved 250 GiB of address space. `restart_benchmark` took 7.0 s on a busy machine, with half a checkpoint interval to replay.

## Roofline

| Resource | Measured | A restart needs |
|---|---|---|
| Disk reads | 3.2 GB/s in all | 0.64 GB of account fields, 0.2 to 0.5 of totals and ids, and twice up to 0.3 of log: 0.5 s, or 3 s for six on one disk |
| First touch of memory that a process has just freed | 23 GB/s per thread | 3.5 GB: 0.15 s on one thread |
| The same, seconds later | 0.28 GB/s per thread; 2.1 with eight | 12 s on one thread |
| Replay | 100 ns per transfer, in order | Up to 7 million: 0.7 s |

The third row is this virtual machine's: the guest reports free pages to its host after 2 s. It explains why restarts varied so much, and why
one thread that commits all memory (`checkpoint-pacing.md`) was slow.

## Changes

| Stage | Before | Change | After |
|---|---|---|---|
| Verifying the log | 1.9 s for 0.8 GB at 384 MiB/s | Skip the retention until after the replay; 1,024 MiB/s | 0.35 s |
| Restore, with chunks on tmpfs | 1.02 s | 16 threads instead of 4, each inserting the chunk that it read | 0.42 s |
| Restore, from disk | Three stages in turn | Reads run beside the first touch and the insertions | 0.4 s |
| Replay of 5.9 million ids that are 30 s late | Two reads per id, or the chunk cache | The filter (`late-ids.md`) | 2.2 s |
| The same | 2.2 s | Prefetched insertions; reads of 2 MiB, whose later batches are prepared ahead | 1.2 s for 4.5 million |

The two changes of the last row were measured together, and with the new prepare stage. Dialing and the view change take about 50 ms, beside the restore.

| Option | Why not |
|---|---|
| Store the hash table's pages in the checkpoint | It would add 1.5 GB of reads, 0.45 s, to save 0.15 s of insertions. The pages also depend on a random key. |
| A shorter checkpoint interval | It halves the replay, but makes every checkpoint's fixed work twice as frequent on the main job. |
| Index each old segment when it is first read | A segment can hold a truncated branch, which only later records reveal. |
| Treat the retention as trimmed after a restart | Peers, subscribers and backups need it. |

A scan is right with any records missing, so the boot skips segments as if they were damaged, and a second, whole scan fills the gap. The storage
model compares both kinds of boot after each fault. Its seed 96 found that the second scan lost two intact entries when it used the
superblock that the boot had written, whose history was shorter. It now uses the one that the boot found.

## Six restarts on one disk

In `late_ids_restart`, the gap consisted of 1 s without processes, 3 s in which the six read 7.5 GB at the disk's limit with nearly idle processors, 0.8 s of
insertions with an idle disk, and 1.8 s of replay. The insertions waited for all chunks of fields, so that no read waited for the first touch of the hash table.
Each chunk now goes through a channel as soon as it is read.

| | Gap (s) | Recovery (s) |
|---|---|---|
| Before, shortened to 68 s: pinned, shared, pinned cores | 6.8, 6.7, 7.0 | 9, 8, 9 |
| After, at full length on another host: pinned, pinned | 5.8, 5.4 | 7, 7 |
| After, with shared cores and 4 to 9 cores of steal time | 6.3 | 14 |

The change was not measured alone: the later runs also had a later checkpoint, with 18,000 instead of 29,000 ops to replay. In them, the processors were busy
during the reads. The guess that the first checkpoint after the restart prolongs the recovery was wrong: its p99 was that of any other second.

## The cost to neighbors

In a shortened `zone_loss`, two replicas restart on the machine and the disk of the four that serve. They caught up in 2.5 s, where earlier full runs took 5 to 14. But in
that one run, the second of their start had a p50 of 19 ms and a p99 of 118, where the paced restart had a p99 of 22. Whether the threads or the reads cause that
was not measured. Fewer threads in `table/parallel.rs` and a lower `restore_rate_mib_s` are the two things to try.

## Memory

| Change | Saves at 40 million accounts |
|---|---|
| A row of the hash table has 24 bytes instead of 32; the code and flags are only in the table of fields | 400 MB |
| A filter of 4 bytes per id replaces the indexes of evicted records | 260 to 500 MB |
| Saved records are evicted as new ones arrive, not only after a checkpoint | 230 MB |
| A posting of a checkpoint has 8 bytes instead of 12 | 60 to 90 MB |
| Ids of different milliseconds share a span | Up to 240 MB, for a sparse history |

An index of hashes with the ids only in the table of fields would save another gigabyte. It was not built, because each lookup would
walk two pages instead of one (`account-pages.md`). Finding an id by its row through the hash table would save 480 MB, and make an export take its lock.

The first three changes took 1.0 GiB off `apply_benchmark`, yet a shortened `soak` still needed 5.2 GiB against 5.05 for release 0.1.0, on a busy
machine. Its ids are so sparse that each had a span of its own. That led to the last two.

## Address space

Columns grow by a quarter with `mremap` to an aligned address, so huge pages move whole and no access gains an indirection. Pages of records, which other
threads share, come from slabs. The wrong guess was that this sufficed: glibc then still reserved 64 MiB for each of 126 threads, so its arenas are limited to four.
