# The history of release 0.1.0

These were decided by reasoning; no alternative was built.

## The id chunks

Converting them to the journal is a sort of up to 300 GB. One checkpoint cannot do that, and an idle ledger has no later ones, so a reader
for the old chunks is needed in any case. They therefore stay as they are. The cost is that they are never archived, and that an export first
reads each chunk's layout to learn its ops.

## What only the log has

Timestamps, the fields of invalid transfers and expired transfers are in the write-ahead log, of which each replica retains another part.

| Option | Verdict |
|---|---|
| Each replica reads its own log at the first start | Replicas would diverge. |
| The client joins the log at each export, as before | The answer would change when the log is trimmed. |
| A client submits all rows again | As many bytes as the log has, which would trim it ahead of the reader. |
| A client submits one transfer per op, and those that lack more (**chosen**) | A few bytes per op. |

It first needed the operator's role. But the operator's key is not meant to be on the replicas, so by default nothing would have run in time. Any
client that may write can now import. An import only fills in lost fields and discarded transfers, once for each op, and only of ops that release
0.1.0 wrote, under which every certificate could do everything.

Two importers that cut their requests at different ops would each have had every other request ignored, leaving gaps. A request that overlaps
is therefore trimmed and not ignored.

## Whether anything was discarded

An op can decide an id that is almost a day old, so once the window has passed any id, any op may lack a transfer. Gaps in the item indexes
do not show it, because repetitions leave the same gaps. The counters can prove the opposite: either all transfers are remembered, or a scan finds as many
successful records as were counted. Without that proof the ops before the import are an error, and `--allow-incomplete` reads them.

## A wrong guess

A replica that replays the last old checkpoint has whole records in memory that its peers never had. Masking their fields seemed enough, until
a test found an expired id in one replica's cache. Finishing a checkpoint in the old format now empties the cache.
