# Apply at 2,000,000 transfers/s

`account-pages.md` later replaced the account table and the helper threads.

## Problem

Three costs had to fall: the time from commit to reply, the CPU time per transfer on six replicas, and the first
touch of memory under load, which stalls a core for 2 to 10 ms and was the largest cause of the latency tail. The
guess was that apply dominates the CPU time. The checkpoint took as much: about 300 ns per transfer.

## Changes

1. **Three phases.** Everything that depends only on immutable fields is done in the preview: decoding, account
   lookups, the checks of fields, and finding repeated ids. The reply needs only a probe of the history and the
   totals of limited accounts. Records, all other totals and the digest follow the reply. Because no record exists
   before the whole batch is decided, a failed chain of linked transfers has only totals to undo.
2. **One copy of each record**, in 40 bytes. It was in its partition and in the list for the next snapshot, in 48
   each. A capture now seals the pages, and the snapshot reads them in place.
3. **Segments of 64 ms instead of partitions of 4,096 ms.** At the peak rate a partition had 8 million ids: an index of
   130 MB, and more than the cache of 6 million, so the current period was evicted. Quiet slices share a segment, so
   a slow ledger no longer takes 7 KB of pages per id. A new index starts at the size of the previous ones.
4. **Working memory is committed as accounts are created**, or after a restore: 1.4 GB at 40 million accounts, and
   proportionally less below.
5. **Checkpoints sort less.** Ids are sorted by millisecond in the cache instead of as 48-byte records over the whole
   interval. Postings are summed in a dense array instead of sorted. Both are packed to the bit.

## Measurements

`apply_benchmark --ids 8000 --batches 1200 --transfers-per-s 2000000 --max-speedup 1 --filter uniform,zipf,single`,
40 million accounts, chunks on tmpfs, three alternated rounds at a load average of 55 to 70 on 28 shared vCPUs. That
load doubles the times and makes every p99 a measure of preemption. "Before" is commit `5d35396`, which already packs
requests and also previews. The five changes were measured together; a checkpoint's figures come from 5 alone.

| p50 in ms | Before | After | After, without helper threads |
|---|---|---|---|
| 8,000 uniform, commit to reply | 1.43, 1.18, 1.17 | 0.45, 0.46, 0.47 | 0.39, 0.47, 0.55 |
| Its p99 | 8.2, 7.4, 5.8 | 1.7, 1.7, 1.5 | 2.4, 1.6, 1.3 |
| All three phases | 4.1, 3.1, 3.0 | 3.5, 3.3, 3.1 | 3.1, 3.4, 3.8 |
| 8,000 Zipf, commit to reply | 1.30, 1.20, 1.27 | 0.30, 0.34, 0.36 | 0.28, 0.40, 0.44 |
| All three phases | 3.1, 2.8, 2.6 | 1.9, 2.2, 2.1 | 2.2, 2.7, 2.8 |
| 250 Zipf, all phases | 0.075, 0.071, 0.071 | 0.051, 0.061, 0.046 | |
| One transfer, all phases (µs) | 1.4, 1.5, 1.4 | 1.5, 1.7, 1.3 | |
| Checkpoint of 7.3 million Zipf transfers, CPU (s) | 2.5, 2.0, 2.1 | 1.2, 1.8, 2.0 | 1.5, 1.3, 2.0 |
| Its writes (MiB) | 208 | 170 | |
| Peak resident memory (GiB) | 4.9, 4.8, 4.8 | 4.4 | |

**The total for uniform batches and for single transfers did not fall.** Both are bound by the page walks of the
account table, which are unchanged: three quarters of the samples of a lookup are on its prefetch instructions.

**One thread against the parallel stage.** With the helper threads, all phases of a Zipf batch took 12 to 25% less
time in each round; for uniform batches the rounds disagree. The helpers had to compete for cores here, and on a
calm machine the same stage took 0.6 ms off a request (`large-request-latency.md`), so they stay. They start only from
4,000 distinct accounts. The variant without them is `MAX_THREAD_COUNT = 0` in `batch.rs`.

Two more changes followed from profiles, and are not in the table:

- Inserting a record was assumed to find its bucket in the cache, after the probe. It stalled there for 37% of the
  last phase, because a new segment has never been probed. A prefetch cut that to 5%.
- Single pauses of 3 to 12 ms remained around `finish_checkpoint`. It woke the prefault threads, which can preempt it,
  so they are now woken only when they have work. Preemption by other processes explains such pauses equally well.

## Scattered old ids

8,000 ids from all over 20 hours need up to 16,000 disk reads, and took 0.2 to 0.3 s during which a replica applied
nothing else. The result of a write depends on them, and later ops depend on that result.

| Option | Verdict |
|---|---|
| Cache the chunks' directories | Halves the reads at best, for 1.7 GB at a full day. |
| Refuse such a batch | The rule would have to be deterministic, so it could not depend on what is on disk, and would refuse cheap batches too. |
| The client splits the batch | A batch would no longer be one op. |
| The primary loads the ids before it orders the request | Protects against any client, but needs a hook in admission, and backups still stall. Not built. |
| The client first sends the ids in small `prefetch_transfers` writes, one at a time (**chosen**) | Reaches all replicas, and other clients' ops run between the steps. |

In one run with 10 million ids, the stall was 68 ms at p50 for the single request, and 3.0 ms at p50, 7.2 ms at p99 and 11 ms at
most in 125 steps and the batch. The client that sends it waits for 125 more round trips. A client that bypasses
`create_transfers` can still cause the whole stall.
