# What limits three replicas in memory

## Problem

Three replicas on 8 cores each sustained 5,300,000 transfers/s with a p99 of 14 s. The goals are 8,000,000 under 100 ms, with 400 ns and 60 written bytes
for each transfer and replica. The first two seconds, before any checkpoint, had reached 7,700,000.

## Where the time goes

`peak` with 40 million accounts and the files in memory, under `perf`. Each row is one verified run on a dedicated 32-vCPU machine without AVX-512 or VAES.

| Offered | Served | p50, p99 (ms) | CPU (ns) | Busy cores of the busiest replica | Bytes written | Note |
|---|---|---|---|---|---|---|
| 6,000,000 | 5,970,000 | 7.5, 124 | 1,030 to 1,040 | 6.3 | 78 to 81 | |
| 8,000,000 | 6,000,000 | 1,061, 7,316 | 940 to 1,120 | 6.7 | 81 | Another machine, with steal time |
| 8,000,000 | 4,270,000 | 8,749, 15,335 | 1,110 to 1,270 | 5.5 | 77 to 78 | The first run after the machine's start |
| 8,000,000 | **6,570,000** | 614, 6,226 | 990 to 1,060 | 7.0 | 79 to 81 | After the changes below, on a third machine, with VAES; 6 s |
| 8,000,000 | 6,000,000 | 879, 3,136 | 1,050 to 1,110 | 6.6 | 107 to 114 | The same with an interval of 1 GiB, which zero-fills more files of the log |

| Thread, in the first row | ns | Largest parts |
|---|---|---|
| Checkpoint | 268 | The journal 57, postings by group 54, the account index and the totals about 65, the id index 19, copies 18, BLAKE3 13 |
| Workers | 182 | Account lookups 92, decoding 22, the digest 13 |
| Apply | 127 | Decisions 18, the search of ids 15, their insertion 13 |
| Event loop, client threads and senders | 259 | The kernel 104, mostly for wake-ups; AES-GCM 23 |
| Stages | 67 | Postings 41 |
| Chunk and log writers | 78 | |

**The limit is processor time, and no longer a serial stage.** At 1,030 ns, eight full cores allow 7,800,000 transfers/s. The event loop and the apply thread have
cores of their own, which they fill to 68 and 78%, so the other six allow about 7,500,000. No function has more than a tenth of the time.
The machines differ, so the fourth row shows no gain of the changes. In it, the checkpoint took 329 ns, of which about 140 were in closures and folds that are mostly the passes over the records.

The third row shows a trap of the measurement. The host maps a guest's page at its first use, which cost 190 ns for each transfer, most of it on the one thread that writes chunks.
The rate alternated between 2,300,000 and 6,000,000 from one second to the next, probably because checkpoints were late. That build also lacked `d072bbf5`. Fill and free the machine's memory before a run.

## Changes

`peak_benchmark` printed the same digests before and after each. The figures are from `perf` on a busy machine with newer cores, both builds at the same time.

| Change | Gain for each transfer |
|---|---|
| A page lists the starts of its ops, which the checkpoint's thread used to search for | 4.5 ns |
| One pass counts both digits of the account index's radix sort | Below the noise |
| A segment moves to the writing thread instead of being copied, and its blocks are not zero-filled first | 31 bytes less to copy and to fill; not timed |
| **Packing the journal by columns,** with vector operations and without constant columns | 22 to 18 ns by itself, or 38 to 25 on a busy core. **In the ledger, 45 ns became 49,** because 11 streams of stores miss the cache. Its guess of a page's size also slowed the id index. Commit `936d9a66` has it. |

In four pairs of runs, the whole checkpoint took 205 to 229 ns with the first two changes, and 200 to 247 without.

## A second pass over the checkpoint

These changes keep every byte. `peak_benchmark` printed the same digests of replies and checkpoints with `peak`'s batches, with irregular ones and large amounts, with holds and references, and with
batches of three. No machine had instruction counters, so the figures are samples of `perf`. *Busy* is `peak_benchmark` on a loaded machine, with two builds at the same time. *Dedicated* is one run of
each build with three replicas, in which threads without a change differed by 5 to 20%.

| Change | Busy (ns) | Dedicated (ns) |
|---|---|---|
| Columns are multiplied into words of 64 bits, instead of being shifted into words of 56 | The journal's packing: 36.7 to 33.4 in one pair, and 31.6 to 32.3 in another. The loop copied each row to the stack. | |
| The same, unrolled | 31.8 to 27.2. The narrow rows of the indexes gained nothing. | 41 to 30; the narrow rows 19 to 23 |
| One pass counts the postings of both the account index and the totals | About 3, by difference | Not separable from the next |
| Scans of the records prefetch 64 ahead | The whole checkpoint: 160 to 157, which is within the noise | The folds 46 to 32, and the closures 85 to 92 |
| All three | The whole checkpoint in user mode: 175 and 173 before; 166, 160 and 157 after | 325 to 317, while the unchanged workers went from 198 to 212 |
| The crate compiled for x86-64-v3 (not kept) | 185 to 178, while the workers went from 100 to 96. The search for each column's range was not vectorized. | |

**The sustained rate did not change measurably.** The checkpoint gains 10 to 25 ns of 1,040. These runs have their files in memory, 40 million accounts and verified answers. Each is a single run.

| Load | Served | p50, p99 (ms) | Steal (cores) | Note |
|---|---|---|---|---|
| Three replicas, 8,000,000 offered, before | 5,780,000 | 616, 11,551 | 0.6 | 1,037 ns, 83 bytes |
| The same, after | 5,840,000 | 496, 9,167 | 0.3 | 1,053 ns, 79 bytes. The bytes depend on which checkpoints fall into the window. |
| Three replicas, 20% holds and 30% references, 4,000,000 offered for 6 s | 1,800,000 | 4,989, 9,855 | 0.05 | |
| `peak`, 20 s | The full rate | 25, 2,284 | 1.3 | |
| `peak_failover`, 30 s | The full rate | 12, 4,743 | 1.2 | A gap of 21 ms, and catch-up in 10 s |

With holds and references, the limit is still the serial apply thread, which may take 250 ns for 4,000,000 transfers/s. `peak_benchmark` with that mix and 10 million accounts, on the busy machine,
gave it 324 ns of processor time and 463 of wall time. The decisions took 94 and their prefetches 58. The stage after it took 138. The dedicated run was not profiled.

An earlier build had a p99 of 26 ms in `peak`, with 0.35 cores of steal. These runs had no control, so they do not show whether the host or a change has caused the difference.

| Part | Now (ns) | What remains |
|---|---|---|
| Checkpoint | 317 | Its roofline is 40. It still reads each record of 40 bytes six times, and sorts two postings for it twice. No function has more than 30 ns. One posting for both sorts is the largest known step. |
| Workers | 212 | Half is account lookups. On the busy machine, half of those samples are on the prefetches of the tags, which wait for page walks. Only requests that name rows avoid them. |
| Apply and its stages | 224 | Cache misses in the totals and the id index, and the handoffs between the threads |
| Event loop, client threads and senders | 215 | 80 are in the kernel. |
| Chunk and log writers | 73 | 40 are the kernel's, which here copies into the file system in memory. |

The roofline of the whole is 140 ns and 27 bytes. Eight cores need about 900 ns for 8,000,000 transfers/s, which local changes of this size would reach only by the dozen. 400 ns and 60 bytes need other requests and another format of the indexes.

## What was not built

| Candidate | Why |
|---|---|
| Requests that name rows instead of account ids | It is the only way to 60 bytes: a request has 38, the journal 20, and the indexes and totals 13. It would also save about 100 ns. But the log would hold one replica's computation, so a wrong row would pay a wrong account on every replica alike. A second replica's check adds a hop to the commit, and clients could no longer send bodies to the backups directly. Both slow the main job, and 930 ns would still miss the goal. |
| An interval that follows the rate | [Built and rejected before](parallel-checkpoints.md#a-longer-interval-under-a-high-load-was-rejected). Pacing already follows the rate. |
| A retention that follows the rate | A running peer already gets eight times the retention, which is 13 s at 8,000,000 transfers/s. |
| [Linking](write-once.md) the log's files into the journal | The journal shares no long run of bytes with a request. |
| A compact table of busy accounts | It could save about 25 ns under Zipf load, by an estimate, and would cost uniform load. |
| One posting for both the account index and the totals | It would save three passes over the records, or about 25 ns by an estimate. Amounts above 2^27 would double its memory. |
