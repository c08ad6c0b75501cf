# Late chunks on a slow link

**Problem.** An erased replica on a link of 1.5 times the log's rate began up to seven state transfers in 150 s, and finished none. On an idle
cluster and 8 Mbit/s, it received 128 MB to store 30. The fetcher repeated a request after 240 ms to 1.9 s, and a chunk of 1 MiB takes 1 s on
that link, so copies of chunks that were merely queued filled the sources' queues.

| Option | Assessment |
|---|---|
| A longer timeout | With 4 s the replica caught up, but a lost request then costs 4 s on every link, and a slower link fails again. |
| The source remembers what it has queued | It cannot know when the transport has delivered a message. |
| A fence behind the queued chunks, as entries already have | Used. The source needs no state for it. |

A timeout now only asks for a fence. A chunk that the fence overtakes is lost or waits for the source's disk, and another source is asked. A
source that sends neither for 64 timeouts is left. A late chunk halves the window, down to an eighth. A source reads a chunk once for
requests that overlap, and the history's workers keep only one block range in flight while the log has a gap.

| Run on a loaded machine | Before | After |
|---|---|---|
| Idle cluster, 8 Mbit/s (`datapath-8`), one run | 128 MB received for 30 MB stored, unfinished after 130 s | 97 MB for all 68 MB, in 100 s |
| 1.5 times the log (`datapath-9`): transfers begun | 2, 4 and 7 | 1 in each of five runs |
| The same: the checkpoint is installed after | Not within 150 s | 32 to 41 s, in the four runs with a timeline |
| The same: ready | In none of three runs | In one of five; the others were 450 to 1,500 ops behind after 97 to 151 s |

The parts were not measured separately.

## What remains

After the transfer, the link stayed full at 2.9 MB/s, the log needs 2.0, and the history's copy received about 0.2. Yet the head advanced at
only 5 to 90% of the log's rate. So entries or bodies arrive twice, or arrive and are dropped. The guess, which is not confirmed: the primary
alternately skips and serves the backup, the entry points keep sending bodies whose headers never come, and each of the many small gaps costs
a round trip through the full queue, because only the first gap is fetched at a time. Count the received bytes by message kind first.
