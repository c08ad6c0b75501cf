# One `prepare` stage

## Problem

Three preview hooks showed requests to a state machine, which then had to recognize each in `apply`. The ledger and the validator's cache both did that by the
address of the buffer. A replay from disk got no preview at all.

## Options

| Option | Verdict |
|---|---|
| An associated type `Prepared` | Associated types have no default, so every state machine would have to name one. |
| The value inside `ApplyContext` | One method fewer, but the context would lose `Copy` or gain a lifetime, and programs would break for no gain. |
| **`prepare` returns a boxed value, and `apply_prepared` receives it** | Chosen. A wrapper that forwards only one of the two stays correct. |

The executor keeps the values by op and body checksum, so a view change cannot pair one with another request. It prepares 64 committed entries before it applies the first,
which replaces the hook for small requests. The ledger prepares batches below 2,000 accounts on the apply thread instead of waking a worker.

## What apply costs

`apply_benchmark` at `07479b5`, 40 million accounts, Zipf, one run at a load average of 40:

| Work | ns per transfer |
|---|---|
| Batches of 250, everything on the apply thread | 133 |
| Batches of 8,000, on the apply thread (0.77 ms), beside the workers | 96 |
| The checkpoint | 120 |

So a full batch alone on a machine is below the aim of 1.2 ms; that was not measured beside five other replicas. Six replicas at 2,000,000 transfers/s need at least 3 cores for the ledger. The checkpoint's profile is flat: packing
rows 25 ns, totals 26, building chunks 14, sorting ids 10, hashing 7. No single change would save more than about 3% of the replicas' CPU time, so I made none. Posting in shards was not built.

A request of one transfer took about 3 µs on the apply thread of an oversubscribed machine, mostly in cache misses on its session and its body. Sessions are now found by hash, and a group's
sessions and bodies are loaded together. **That change is not measured.**
