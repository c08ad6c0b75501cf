# The plain log on the history

## Problem

The plain log had one entry per 512 KiB block in a `VecDeque` and in the flat manifest. Each checkpoint cloned and encoded the manifest, and each
start read it. A month at 10 MB/s is 50 million blocks: 2.7 GB of manifest.

## Retention without a list of blocks

`apply` must decide what a retention removes, equally on every replica, and may not read the archive.

| Option | Verdict |
|---|---|
| Keep the list, and move only the records | 32 bytes per block still grow without bound. |
| Read the oldest index nodes in `prefetch` | They are the coldest data, so a commit would wait for the archive. |
| Let the primary read them and submit a `trim` | A second mechanism, and a retention that stops with the archive. |
| A fixed number of evenly spaced cut points | After a terabyte, a new limit of 1 GB would be missed by 50%. |
| Cut points whose spacing grows with their distance from the head | Chosen. 200,000 blocks need fewer than 1,500, and a limit is exceeded by at most 2%. |

Spacing by bytes alone would merge the records of a quiet week once a burst follows them, and `max_age` would then keep the oldest for a
week too long. So two spans merge only if the result is small in both bytes and time.

## Migration

Moving all blocks in the first checkpoint takes an hour for 100 GB at the idle rate, while the write-ahead log fills. Moving a part of the old
blocks while new ones go straight to the history mixes their stamps, and space is freed only as a prefix, so a trim of the old records would free
nothing. New blocks therefore queue behind the old ones as ordinary chunks, and are written twice until the queue is empty.

The chunk file never shrank, so the migration would have doubled the space of a log and filled a disk that was half full. Punching a hole for
every freed chunk would make each of the ledger's checkpoints allocate its blocks again. Holes are now punched only when the chunks that remain
after a checkpoint are 1 GiB below their peak.

## What failed

A fetch from the history returned up to 2 MiB of blocks, to hide the archive's latency. The conformance check refused that: the answer
depended on whether a block was still in memory. A fetch returns one block again, so one subscriber reads 512 KiB per round trip to the archive.
