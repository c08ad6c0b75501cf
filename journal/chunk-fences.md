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

## The log after the transfer

The replica still fell behind afterwards. My guess was that entries arrived twice. A count of the received bytes by message kind, in two runs, showed this for a typical 6 s:

| Messages | MB |
|---|---|
| The log's growth | 11.4 |
| New and fetched entries | 8 to 11, of which 0 to 3 were repeated |
| Chunks of the history, with one in flight | 5 to 8 |
| Bodies, most of which never got a header | 0 to 3 |

- **A window of one chunk is no low priority.** With a short round trip its connection is never idle, so it got a third of the link, like the two connections with entries. The log got less than its
  own rate. The history's workers now pause for seven times each chunk's duration while the log has a gap or arrives a suspicion timeout late. A state transfer keeps its share, because it is finite
  and the replica needs it.
- **A skipped backup kept asking for bodies.** It inferred the skipping from a fence, which waited behind the primary's queue. The primary's heartbeats now name the skipped backups.

| `datapath-9`, on a loaded machine | Result of two runs |
|---|---|
| Before | Not ready after 150 s, and 2,189 and 2,454 ops behind |
| With both changes, which were not measured separately | Ready after 63 and 79 s |

A view change still discards the entries that wait behind a gap, which were 17 MB in one run. They could be checked against the new view's log instead.
