# The ledger's tables

`ledger-apply.md` later replaced the partitions of the id history, and divided apply into phases.
`account-pages.md` replaced the account table.

## Problem

Applying a batch is on the path of every reply. The target was 0.5 ms for 8,000 transfers over 40
million accounts (62 ns each), at p99.9 too, in about 5 GiB with 30 million remembered ids. **The memory
target is met (5.0 GiB with 33 million ids). The time target is not: 1.3 ms at p50, 2.0 ms at p99.9.**

A transfer touches about 7.5 random cache lines: for each account an index bucket, its fields (1.25
lines) and its totals, and one bucket of the id history. A loop that does nothing but prefetch and
increment random lines of 2 GiB takes 5.8 to 8.2 ns per line on this machine, at a latency of 310 ns.
The misses alone are therefore 45 to 60 ns. With 1,000 accounts, where only the id history misses, a
transfer takes 75 to 130 ns.

## Method

`apply_benchmark --filter uniform --batches 200`, variants alternated, three rounds, on a shared
32-vCPU AMD EPYC virtual machine with a load average of 15 to 25. One binary varies by a factor of 2 to 3
between runs, so differences under about 30% are not established. Figures are the p50 of a batch in ms.

## Steps, each on top of the one before

| Change | Three runs |
|---|---|
| Three interleaved stages, 8 items apart, each with its own prefetches | 3.74, 4.20, 3.03 |
| SSE2 for the 8 hashes of a bucket (the compiler vectorized only 4) | 3.08, 2.47, 1.76 |
| No page list for the account index (its pages are contiguous) | 2.11, 2.25, 2.04 |
| A fourth stage that prefetches the overflow bucket | 2.45, 2.64, 0.83 |
| Stages over groups of 64 items instead of interleaved | 1.26, 2.14, 1.01 |
| Addresses queued, then prefetched in one burst (**chosen**) | 1.73, 1.31, 0.96 |

The wrong guess was that a prefetch is free. In the interleaved version, `perf` put 70% of apply on the
instructions after prefetches. The explanation that fits is that a prefetch retires only after its page
walk, that nested walks are slow, and that a loop of 500 instructions keeps few of them in flight. The
machine has no hardware counters with which to confirm it. Doubling the distance to 16 items did not
help (2.47 against 2.22, one run). The one interleaved run at 0.83 ms suggests that this order wins
where walks are cheap, so measure both again on bare metal. The fourth stage showed no gain by itself,
and the burst's gain over plain groups is within the noise.

## Each part removed or replaced in the chosen design

| Variant | p50 | Note |
|---|---|---|
| Chosen | 1.73, 1.31, 0.96 | p99 2.1, 1.6, 1.4 |
| No prefetch | 5.42, 4.31, 3.95 | |
| No huge pages | 3.01, 2.91 | Two runs. |
| No background commit of memory | 1.57, 1.80, 1.54 | p99 2.1, 18.7, 18.3 |
| Groups of 24 | 1.53, 1.14, 1.54 | No difference. |
| Groups of 256 | 1.95, 1.61, 1.53 | |
| Fields and totals of 73 accounts in one 4 KiB page | 1.51, 1.42, 1.29 | One page walk fewer; no clear gain. |
| Fields and totals in one 64-byte row | 1.09, 1.53, 1.51 | An earlier series had 0.89, 1.12, 1.19 against 1.16, 1.76, 1.89. |

The single row is probably faster, by up to a third. It costs 320 MB more, which a replica at its id
budget (5.2 GiB) and under a 6 GiB limit can hardly spare, and it doubles the bytes that a checkpoint of the
totals must scan. The columns stay apart. These variants were edits of a few lines and are not committed.

## Growth without a pause

Doubling a table of 40 million entries is a pause, and migrating incrementally holds both tables in
memory. Extendible hashing splits all of its pages at nearly the same fill, and doubles its directory.
Neither was built. Linear hashing splits one 4 KiB page per 128 insertions, in order, so a batch has at
most 63 splits per index; they are about 7% of apply. Splitting only between half and three-quarters
full keeps the load above 0.375. The index stores 32 bits of hash, so a split reads no rows.

The same index serves each 4,096 ms partition of the id history. Periods of 1,024 ms would cost a slow
ledger 600 MB a day in minimum pages; periods of 16 s would make the budget drop the current period at
3 million transfers/s. Records are 48 bytes and keep every field, with account rows for ids, because a
fingerprint could answer `exists` wrongly. Ids in random order over 20 hours are three times slower
(3.9 ms), presumably because the partition, its page list and its record page are misses that are not
prefetched.

## First touch of memory

This machine commits fresh memory at 0.25 to 0.6 GB/s, and the unthrottled benchmark consumes about 0.25
GB/s of it. When the apply thread overtakes the background thread, a batch takes 8 to 20 ms. Several
runs, mostly of the earlier variants, also had one batch of 70 to 870 ms; the cause was not found. At its
budget the history reuses pages and needs no fresh memory.

mimalloc returns freed memory after one second by default. Disabling that cut the page faults of a whole
`fernhollow bench` run (`mission.toml`, 100,000 accounts, 8 s, one run each) from 9,574 to 6,307, at the same
resident size. The machine was too loaded to show a difference in latency (p99 21.5 and 22.8 ms).
