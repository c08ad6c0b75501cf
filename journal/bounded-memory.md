# Memory under a load that outruns the checkpoints

## Problem

`peak.toml` reached 9.9 GiB per replica, and `soak.toml` 9.1 GiB while it loaded its ids; the limit is 6. `peak.toml` took
only 3 checkpoints for 130 million transfers, where the interval asks for 18.

The ledger keeps each id in memory until a checkpoint has it, and the primary deferred a `Checkpoint` entry while its previous
checkpoint was unfinished. Once a checkpoint costs more per transfer than the load leaves, 500 ns at the peak rate, each
interval is longer than the one before. The guess that nothing throttles admission was right. It missed two causes:

- The interval was counted at the executor, so the entry was appended up to a pipeline of 256 MiB too late.
- One thread encoded and wrote in turns. Encoding took up to 260 ns per transfer on busy cores, and the writes 200 more.

## Backpressure

| Option | Verdict |
|---|---|
| Stop admission at a limit | Not built. Replies would pause for the rest of the checkpoint, and `overload.toml` allows 100 ms. |
| Always append the entry on time | The same pause, in the executor. It is kept as the last resort, because it lets a peer take over. |
| Admit in proportion to the checkpoint's progress | Not built. A snapshot's size is not known in advance. |
| Admit the overrun along a hyperbola in time | Chosen. |

By default 72 MiB of the 128 MiB are admitted within 0.4 s, and the rest within 6 s. At the peak rate a checkpoint can be
1.5 s overdue before any request waits. An exponential decay would reach rates that amount to a pause within 3 s.

The cost: a state machine whose snapshots are slow now limits the throughput, to 384 MiB of requests per checkpoint. Raising
either setting trades memory for that.

## Writing in the background

A test program ran six writers of a log, at 70 MB/s each, beside six paced writers of 256 KiB into allocated space, on one
disk of a virtual machine with eight cores. Three alternated runs of 4 s:

| Chunk writes | Rate of each (MiB/s) | p99 of log writes (ms) |
|---|---|---|
| None | | 2.0, 1.8, 2.7 |
| Synchronous, paced at 100 MiB/s | 89, 82, 85 | 2.9, 2.9, 3.1 |
| Synchronous, paced at 170 MiB/s | 124, 101, 104 | 3.4, 2.9, 3.8 |
| One sync at the end, 100 MiB/s | 99, 99, 99 | 3.5, 3.1, 3.2 |
| One sync at the end, 170 MiB/s | 168, 169, 169 | 8.5, 4.3, 4.2 |

The wrong guess was that the file system's commit for each synchronous write harms the log. The bytes do, so the writes stay
synchronous. They moved to a second thread, and their rate at the peak load fell from 170 to 100 MiB/s, where 46 keep up.

## The id index

The index of a 64 ms slice had 2 MB at the peak rate, and a cold page costs about 33 ns in a virtual machine. A busy millisecond
now has its own index, which is sized for the whole batch at once. This was not timed by itself, and gains nothing for a batch
whose ids span many milliseconds. Memory is committed for two intervals of records, where it was for those and the id cache:
the cache is never resident beside both.

## Encoding

Replicas compare their manifests, also during an upgrade, so the bytes of a chunk cannot change; a test pins them. The ids of
a millisecond now take a counting sort, each record is copied once, and narrow columns are appended together.

`apply_benchmark --accounts 10000000 --ids 8000 --batches 2000 --transfers-per-s 2000000 --filter uniform`, alternated on that
machine. These three changes were measured together, and without any other.

| Checkpoint of 5.8 million transfers | Before | After |
|---|---|---|
| CPU time (s) | 1.15, 1.08, 1.29 | 0.78, 0.76, 0.91 |
| With unpaced writes in turn (s) | 1.49, 1.32, 1.61 | 1.03, 1.05, 1.18 |

What remains is spread evenly over gathering, packing, and summing the increments. Of the 24 bytes per transfer, 10 are the
random bits of its id.

## Result

With six replicas on those eight cores, loading 20 million accounts and then 50 million ids at full speed peaked at 3.7 GiB per
replica, with a checkpoint every 900 ops throughout. The other 20 million accounts of `soak.toml` would add 1.2 GiB. The load
reached only 1 million transfers/s there, so this run does not show the backpressure; the scripts in `checkpoint_overrun.rs` do.
