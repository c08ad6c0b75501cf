# Detecting a position from before a rollback of all disks

**Problem.** If every disk returns to a snapshot, the replicas see a power loss at that snapshot, and use the later ops again. A consumer that resumed at its stored
position silently skipped two new records. Only the consumer has evidence of the lost history.

| Option | Result |
|---|---|
| Skip to a random op after each total restart, as `restore` does | The write-ahead log needs consecutive ops, and a restore renumbers it offline. That would change the log's format. |
| A checksum of the entry in `Position` | The plain log's blocks keep no entry checksums, so it would change their format too. |
| The timestamp in `Position` | It needs no change to the log. But `Position` is a public pair in Rust and Python, `OP.INDEX` on the command line, and two columns in users' databases. An append's reply has no timestamp, so its position would no longer equal that of its record. |
| Bits of a checksum in `Position::index` | An op can have 2 million records, which leaves 11 bits, and the index would no longer be one. |
| The consumer passes the timestamp of its last record | Chosen. Each record already has one in nanoseconds, and the check is local to the client. |

`Subscription::skip_consumed_record` fetches the consumed record again, compares its position and timestamp, and drops it.

## Open streams

`tail --follow` and `export --follow` stayed open during a rollback, and each skipped 4 of 10 new items.

| Option | Result |
|---|---|
| Overlap every fetch with the last record | Rejected. A fetch returns one block, so a backlog would need twice the round trips. |
| Compare after any new connection | Rejected. A replica in a restart loop would starve a consumer on a slow link. |
| Compare when a newer connection answers | Chosen. A rollback restarts every replica. The cost is one discarded batch and one more fetch per new connection. |

## Rewinding

Testers then found five ways around that check. It ran only when a reply arrived, it read the connection's number late, and the hub of idle watches had none.
It also failed when a reused op had a new item, although the consumer had lost nothing.

Now one type owns the position of every stream. When a new connection answers or reports an idle log, the stream compares its last item, and continues directly after it.

| Question | Options | Choice |
|---|---|---|
| Is the log shorter, or does this replica lag? | A linearizable read needs a query that every state machine accepts. A timeout is no evidence. | The head of a primary that a quorum of statuses confirms. |
| How does the hub check 10,000 idle watches? | Waking all of them at each new connection costs a read each, and ends the progress of those that nobody awaits. | It asks the oldest connection. An answer proves that no rollback has happened. Otherwise each watch rewinds when it is next called. |
| Could the replica check a history id? | A list of view starts in the checkpoint would survive trims, but changes a state that replicas of 0.2.0 compare during an upgrade. | The last item, or its log entry while the archive delays it. |

Tests: `crates/vsrlog/tests/cluster/positions/rollbacks.rs` and `python/tests/test_rollback.py`.

**Not detected.** A consumer that [resumes without a timestamp](bugs/caveats-6-resumed-consumer-skips-items.md), and a last item that is trimmed or damaged.
