# Where a plain log keeps its records, and how subscribers get them

## Problem

A user of a plain log expects a confirmed record to stay until they remove it. The obvious design, a state
machine that does nothing and subscribers that read the write-ahead log (WAL), breaks that in three ways, all
found by reading the storage code before anything was built:

- The WAL is trimmed to `log_retention_mib` (512 MiB) before each checkpoint.
- At `max_log_size_mib`, or on a full disk, retention drops to zero and everything before the checkpoint goes.
- A replacement replica receives a checkpoint and the log after it. Once every disk has been replaced, the
  older records are gone, whatever the retention.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| A larger default retention | Fixes only the first point, and each replica still has its own first op |
| Never checkpoint | Nothing can ever be removed, and each start replays the whole log |
| The WAL for recent records, chunks for old ones | Two read paths, and a trimmed position that still answers while it is in the WAL |
| **Records are state: blocks in memory, then chunks of the checkpoint** | Each byte is written twice; up to two checkpoint intervals are in memory; fetches run on the apply thread |

Repair, state transfer and the comparison between replicas then cover the records with no new code, and
`trim` and the retention are requests, so every replica has the same first op. The test replaces all three
disks under load and reads every record from each replica afterwards.

The default keeps everything. Its price is that a full disk stops the cluster until an operator adds space.
A default limit would instead delete confirmed data without being asked.

## Subscribers pull

A push design needs a cursor, a window and a handover per subscriber in the replica. With a pull, the cursor
is in the client, a failover is the same question to another replica, and a slow subscriber costs nothing.
One primitive, "answer once you have op N, or reject after 200 ms", serves stale reads, reads at an op, the
plain log's subscriptions (a stale read whose query is a position) and subscriptions to the WAL.

- A replica that is isolated stays verified and would answer "nothing new" for ever. So every empty poll moves
  to the next replica, instead of a check of who is current.
- An unverified replica holds a poll instead of rejecting it at once. The client then needs no backoff timer,
  which lets its futures run in any executor.
- Subscribers prefer backups, whose apply thread delays no commit. A backup learns of the last commit from the
  next message of the primary, which on a quiet log adds up to a heartbeat; `with_replica(primary)` avoids that.

The first ids of in-process connections had the top bit set. Relayed connections, added at the same time,
took the top byte, and the test without a network route then timed out. They now have their own range.
