# Late ids

## Problem

After an overload and a total power loss, the second audit saw a replay at 1,000 to 2,500 ops/s, and no commit for 21 s.
The guess was that each small op waited for two disk reads, because its ids were not above the restored ones.

This scenario reproduces it. The ids carry the time at which their batch was due, so a backlog makes them late.

```toml
duration_s = 30
load = { accounts = 200_000, transfers_per_s = 100_000, batch_sizes = [[1, 40, 1]], clients = 20 }
cluster = { checkpoint_interval_bytes = 16_777_216 }
faults = [
    { at_s = 3, kind = "load", factor = 15, for_s = 4 },
    { at_s = 9, kind = "kill", target = "replicas", for_s = 1 },
]
```

The guess was right but too narrow. The slow phase outlasted the replay by 100 s: every request that had waited in a client
paid the same reads. No restart is needed either. At 2 million transfers/s the id cache covers 3 s, so a backlog longer than
that slows apply and thereby grows. `overload.toml` on eight cores fell from 1,100,000 to 150,000 transfers/s in this way.

## Options

| Option | Verdict |
|---|---|
| Load the newest ids at a restore | Not built. It lengthens every restart, and does nothing for evicted ids. |
| Prefetch across the backlog | Not built. It needs a new method of `StateMachine`, and still costs two reads per op. |
| Load a whole slice into a segment at its first miss | Not built. One id would cost 5 ms at the peak rate, and a scattered batch 8,000 times that. |
| Cache a chunk as it is, at the fourth request that needs it | Chosen. It needs no decoding, and the same search serves both cases. |

Four lookups take about as long as reading the chunk, so a load that never returns to it loses at most a factor of 2. A
request loads at most four chunks. The cache holds 128 MiB, and is emptied by each checkpoint, whose merges may reuse a key.

## Result

Six replicas and the clients on one machine with eight cores, one run each. The second build also has the changes of
`bounded-memory.md`.

| | Before | After |
|---|---|---|
| Gap in commits, with 1 s without processes | 6.4 s | 2.2 s |
| Catch-up of the slowest replica | 12.5 s | 1.5 s |
| Requests/s while the backlog drains | 1,000 to 2,200 | 14,000 to 21,000 |
| Longest latency | 139 s; 8,280 requests timed out | 17 s |

## Late ids in large batches

The cache did not suffice for `overload.toml`, whose 30 million ids lie in 2 s: the clients drain it at different speeds, so
lookups are spread over more chunks than the cache holds. Nearly all of these ids are new, so showing that is enough.

A Bloom filter would take 2 bytes per id, but a batch of 8,000 would have several false positives and still wait for the disk.
Instead a segment's index now outlasts its records, for 24 million ids. That takes 400 MB and no work, and a false positive
needs an equal 32-bit hash within a millisecond.

The first run with it slowed down as before, from the fourth checkpoint on. A slice named only three segments, one for each
interval in which it received ids, and the rest counted as stored. It now names seven.

`overload.toml --max-accounts 5000000` on the eight cores, which it saturates, one run each. The last build also has a faster
account table, so its gain is not that of the seven segments alone.

| | p99 latency (s) | Memory (GiB) | Longest gap (ms) |
|---|---|---|---|
| Chunk cache | 69, 73 | 2.5, 2.4 | 731, 531 |
| And indexes of three segments | 63 | 3.0 | 311 |
| And indexes of seven segments | 40 | 2.6 | 405 |

The second run in the first row returned freed memory to the kernel. The cause of the gaps was not found. The costs: the pause
of a checkpoint rose from 0.5 to 1.8 ms when 30 million ids are in 7,000 small segments, and a step of the client's prefetch
takes 5 ms, where an earlier run on another machine had 3, probably because some steps now load chunks.

Late ids beyond those indexes, if spread evenly over much more than 5 million stored ones, still cost two reads per request.

## A filter of stored ids

### Problem

A restore forgot which ids were stored, so every late id of the replay cost two reads, or a search in packed pages of the chunk cache.
The indexes that outlasted their records took 21 bytes per id, 500 MB in all, and an id that was scattered over 30 s searched up to seven of them.

### Options

No structure in memory can cover the window: a day is 13 billion ids. The question was how many ids fit in about 250 MB, and what the main job pays.

| Option | Verdict |
|---|---|
| Keep the index chunks in memory as they are | Nothing to build at a restore, but a binary search in packed rows for each of up to four runs. Estimated at 0.5 µs per id or more. Not built. |
| Load stored ids into the hash indexes | The index on disk has 24 bits of a hash without a key, so clients could make probes quadratic. Not built. |
| A Bloom filter | It cannot grow with a period, and a batch of 8,000 needs fewer than one false match in 100,000. Not built. |
| Elias-Fano on the 24 bits | 2.3 bytes per id. But `overload` has 15,000 ids in a millisecond, so one late id in 1,000 would be read. Not built. |
| Sorted 32-bit hashes for each period, with a directory of milliseconds (**chosen**) | 4 bytes per id and two cache misses. The index writer sorts those hashes anyway, so the apply thread does nothing. |

The filter grows to four times its size while ids are that late, because reads cannot keep up with such a load at all. A period has a large
and a small run, and merges them at every fourth checkpoint: under scattered ids every period changes, and a copy of all would double the memory.

The records in memory have one index per generation of 2 million (since `apply-thread.md`, per checkpoint), in ranges of id time that end when they fill a page. That replaced the ring of
slices, the sealing of segments, and the rebuild after a reset of log time.

`apply_benchmark --ids 8000 --batches 1600 --transfers-per-s 2000000`, the old and the new build at once on a busy machine, one run, with the smaller account rows of `restart.md`:

| | Before | After |
|---|---|---|
| Uniform batch to the reply, p50 (µs) | 173 | 134 |
| Its whole time on the apply thread | 613 | 574 |
| CPU time of a checkpoint of uniform, Zipf and small Zipf batches (s) | 1.07, 1.31, 1.16 | 0.96, 1.22, 1.31 |
| Peak memory (GiB) | 4.87 | 3.86 |

### What was wrong at first

- A prefetched id that was not stored is remembered until a request names it, and a request looked only at ids that the filter listed. A filter
  that grew in between left the stale answer, and the id could have executed twice. Reading the code found it, before it was committed.
- The restore counted bytes on disk against the filter's size, and so loaded only 57% of a sparse history.
- Inserting a scattered id was assumed to find its bucket in the cache after the probe. It took a quarter of a replay, and now has bursts of prefetches too.
- The client prefetched any batch of scattered old ids in 125 round trips. It now first asks which of them are stored.
