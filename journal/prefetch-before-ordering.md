# Loading repeated ids before their batch is ordered

## Problem

A batch that repeats ids older than the cache reads them from disk. The primary did that on its apply thread before it ordered the batch, and
each backup on its own after the commit. Every reply behind it waited. At 1,000,000 transfers/s, one batch in a thousand is a repetition. Timers around the
state machine's calls showed 45 such reads above 1.5 ms in 20 s, the longest 45 ms, and they overlapped 13% of the slowest 2% of the transfers.

## Options

| Option | Result |
|---|---|
| Each replica starts the read when the entry arrives | Not built. That is about 2 ms before the commit, and later ops cannot be applied first. |
| The primary sends the records with the entry | Not built. It changes the log's format, and a backup would trust what it can check. |
| **The primary holds the request until all replicas have loaded its data** | Chosen. |

The job only fills a cache, and the former reads remain as the fallback. So damaged data, lost messages and hung disks need no new rule.
A backup that misses its timeout is not awaited until it answers again.

The existing cache of warmed ids outlives a checkpoint, which is safe because a request removes the ids that it names. A job's answer can arrive after
that request: "the checkpoint lacks this id" would then survive the checkpoint that stores it, and the transfer would execute twice. A job's answers
therefore have their own cache, which belongs to one checkpoint.

## Measurements

`million.toml` on an idle 32-vCPU machine, with the jobs on and off in alternate periods of 250 ms for 36 s: the median was 6.6 ms in both, and p99
was 12.7 ms with them and 11.8 ms without. **No gain was shown at p99**, because the stalls are too rare, and a gain at p99.9 was not measured by itself.
A job took 1.2 ms at the median and 45 ms at most.

The repeated batch itself waits for one more round trip between the zones, and its body crosses them twice.
