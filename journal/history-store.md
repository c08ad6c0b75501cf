# The history: segments, and an index that never reads cold nodes

## Problem

At 150,000 transfers/s the ledger writes 530,000 chunks a day, and must keep them for ever. Five things grew with the number
of chunks: the flat manifest (rewritten and cloned per checkpoint), the chunk index in memory, the mark-and-sweep collection,
the scrubber's set, and the list of missing chunks of a transfer. With an archive there is one more requirement, which shaped
everything: neither `apply` nor a checkpoint may read anything that has been evicted, because a checkpoint that waits fills the log.

## Layout

Chunks go into append-only numbered segments that are equal on all replicas. Holdings, uploads, eviction and deletion are then a
few ranges of numbers. That part was never in doubt. The index was; none of the rejected options was built.

| Option | Why not |
|---|---|
| A copy-on-write B-tree with nodes in the segments | An insertion reads the leaf of its key. A prefix that is rarely written has its leaf in an evicted segment, so the checkpoint waits for the archive. |
| The same, with nodes in a second stream that is never evicted | 70 bytes a chunk is 1.1 GB per 30 days, plus an estimated 10 GB of superseded spines. It breaks any budget in the end, and a replacement must copy it. |
| Nodes as ordinary chunks | That 1.1 GB becomes live state. |
| A tree in time order with key ranges as summaries | Late ids make each segment's range span a day, so a lookup would visit hundreds of nodes. |
| Never modify a node: cut an item in two around each new key | No reads at all, but random insertions add a level for every root's worth of them. |
| **Descend into resident nodes, cut released ones** | Chosen. |

A key between two items becomes their sibling, so appends neither read nor rewrite a node; the root, which is part of the
manifest, packs its longest run of equal height when it exceeds 1,024 items. My first rule packed at every level, and made the
depth linear when nothing is resident, because a run of 63 chunks and one tall node became a taller node.

I first wanted `remove_history(keys)`. Freeing space by key needs the live bytes per segment, or the oldest segment below each
item, and cutting a cold node without reading it leaves both stale. So each chunk has a stamp, an item has the highest stamp
below it, and release and deletion are two thresholds. A segment's stamp is the running maximum, so the freed part is a prefix.

An item carries its segment's whole id. With only a number, finding the name of segment n needs a table node in a later segment,
whose name needs another: a chain as long as the history.

## Verification

The file and the object are the same 4 KiB blocks as a chunk, each with a checksum salted by the segment's id. One check covers a
local read, a range from the archive and a piece from a peer, and a repair moves one block. A hash per chunk would have needed a
whole chunk for each 3 KiB lookup. Segments and pieces are named by chunk ids with a marker, so the fetcher, its messages, the
blocking of the executor and every test store work unchanged.

## Guarantee 2

"Fetch only the live state" loses acknowledged data as stated. A, B and C acknowledge an entry. B and C fall behind and install A's
checkpoint, which discards their logs. The segment is now on A alone, and one erased disk loses it. Likewise six disks can be
replaced in six seconds when each serves at once.

| Option | Result |
|---|---|
| Tell the operator to wait for the copy | The first schedule needs no operator. |
| Always fetch the whole history | The time to replace a replica grows with it. |
| **Leave a segment to the background only if R other voters report it** | Chosen. In a healthy cluster that is everything but the last checkpoint's segments. The fourth of six hasty replacements copies before it serves. |

Segments of the replica's own previous checkpoint are exempt, or a replica that is still copying and lags once more while a peer is
down would keep the cluster waiting for hours. Known damage does not lower a replica's report: one old segment that is lost
everywhere would then block every future transfer. The price showed in one of 9,500 seeds. With a single voter, whose copy was damaged, a standby
discarded the log from which it could have computed the segment again. That takes damage to all R copies.

Removing a member is the same loss by other means, so the primary refuses it until R remaining voters have the history. The first
version looked only at members that lack no segment, so one damaged segment let the last holder of all the others be removed. Such a member
is now compared by its complete prefix. Requiring complete voters instead would refuse every removal for ever once a segment is lost everywhere.

### Lost segments

A replaced replica never got a segment that was lost everywhere, so its report stayed below it, and enough replacements blocked all transfers.

| Option | Result |
|---|---|
| Omit what no linked peer supplies | A rolling replacement during short partitions erases the last holders one by one. |
| Omit what every member refuses | With one member down, the fourth replacement waits. |
| **The same, or what R voters that count as holders refuse** | Chosen. The replica then counts as a holder with damage, like the originals. |

A peer used to refuse a piece with one bad block, so replacing every disk turned 4 KiB of loss into 256 KiB. A first test also hit a segment
that held the table of other segments, which no replacement could then name. That table is now stored twice.

### Numbers are not identities

A transfer exempted the numbers of the replica's previous checkpoint, and counted peers by numbers. No wrong byte could be served, since each
block's checksum is salted by its segment's id. But two scripts with a diverged replica left segments with too few copies. Reports now carry a hash. A peer that is ahead of the
pinned checkpoint cannot be checked, so the transfer remembers its last report that could.

### Keeping up with the load

One worker uploaded and verified at about 48 MB/s, and the local history peaked at 0.30 of the total on a budget of 0.23. The core has no threads, so three more lanes
work ahead of it. Sharing uploads among replicas was not needed: a checkpoint's 173 MiB then reached a directory within about a second. The peak was still one
checkpoint above the budget, because eviction filled the budget with old segments. It now leaves room for two.

## Eviction

The first version verified in the archive only what the holdings listed, and deleted other files below the primary's upload mark.
Writing the simulator's check showed the hole: after a crash the holdings can omit a complete file, which may be the last intact
copy. Eviction now goes by the files. An object that is damaged and cannot be replaced stops eviction at that segment. Uploading the
surviving blocks instead could overwrite another replica's good upload.

Four of a million seeds then freed a file unread: a checkpoint job that a transfer had superseded wrote its segment after the verification had
passed that number. Rewinding the verification when a file is created would race with both lanes, so the deletion itself checks the number and rewinds.

Only the primary uploads; six replicas that check and then put would race. Every replica reads an object before it frees its copy,
so safety does not rest on the primary's report.

A few seeds left deleted objects behind: a lagging replica had uploaded a segment after the others deleted it,
and was then removed. The primary's scrubber now repeats the deletion.

## Measurements

`examples/history_scaling.rs`, development profile, three replicas in one process on one ext4 disk, beside builds and simulations.
Three rounds in turn; a chunk has 8 bytes and a segment 1,000 chunks, so 30 days are 16,000 files instead of 560,000.

| | 28,000 to 35,000 chunks | 16 million chunks |
|---|---|---|
| Checkpoint, median of 63 | 6.2, 5.0, 6.2 ms | 5.7, 5.2, 5.5 ms |
| Restart of all, until a read | 163, 140, 134 ms | 176, 158, 165 ms |
| Replacement, until ready | 105, 98, 94 ms | 208, 121, 109 ms |
| Peak memory of the process | 126, 153, 156 MiB | 166, 152, 162 MiB |
| Random read, at the client | 0.5, 0.7, 1 ms | 1, 1, 1 ms |
| Background copy | 0.3, 0.3, 0.4 s | 232, 72, 103 s |

The 208 ms fell into the run of a simulation on six threads; I did not isolate its cause. With full segments the background copy ran at
42 MB/s, a third of `transfer_rate_mib_s`, because it read each new empty file, fetched it, and read it back, each paced. It no longer reads the empty file.

## Planted bugs

Of 13, two survived 3,000 seeds. A segment whose name was not synced was repaired from peers, so nothing noticed; a check at each
boot now catches it in the first seed. Holdings that are kept across a change of history need a nondeterministic replica that
fetches a checkpoint before it is outvoted, which the seeds do not reach; a script covers it instead.
