# Detecting a position from before a rollback of all disks

[Timelines](timelines.md) have replaced this design. Its code is in commit `0230f188`.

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

## Anchors

This attempt failed, and was undone.

Two kinds of stream have nothing to compare: one that has had no item (clients3x-2), and one whose last item is deleted (break4-repairs-5). In the attempt, each compared the timestamp of a log entry, its anchor.

| Option | Result |
|---|---|
| Fail if the log is shorter than the start | It misses a log that has grown again, and a start in the future is valid. |
| The head in a replica's status | The reply is small, but the head is later than the start. A rollback to between the two would fail a consumer that has lost nothing. |
| The timestamp in the reply to `CheckOp` | A replica keeps no headers in memory, and one of 0.2.0 would not send it. |
| The last item before the start | Each kind of stream needs its own backward search, and a watch's prefix may never have had an event. |
| The entry before the start, from the write-ahead log | Built and undone. It is exact, and the same for every stream, but a reply can have 512 KiB, or one larger entry. |

A second anchor followed the ops that a stream had passed without an item. Both reproductions passed. The wrong guess was that these reads are rare: every idle stream repeats its
read after every new connection, and the reply also has the entries after the anchor. An independent tester (a model) measured this:

| Case | Without anchors | With anchors |
|---|---|---|
| 10,000 idle watches, 400 ops of 2 KB, a restart (break6-streams-4) | All had the next event in 2.5 to 4 s. | They had not after 90 s. 3,000 watches moved 1.6 GB. |
| 1,500 idle subscriptions after an op of 1 MB, 100 Mbit/s, a restart | All had the next record in 0.1 s. | 1,094 timeouts, and 889 had no record after 50 s. |
| 2,000 idle subscriptions, the restart of one backup | 5 MB | 2 GB |
| One idle subscription after an op of 1 MB, 3 Mbit/s, a timeout of 2 s (break6-streams-1) | 0.1 MB in 30 s | 10.8 MB, and a timeout |
| An export whose anchor entry is damaged (break6-streams-3) | It continues. | Every call times out. |

A restart is within the fault model, and a rollback of all disks is not, so the regressions were worse than the bugs. Sharing the reads among a client's streams would not repair the
last case, because a replica gives the same answer for a damaged entry as for a missing quorum. Another attempt needs a request that returns only an entry's header, which wire version 5 lacks.

**Not detected.** A bare position, a stream that has had no item, and a last item that is trimmed or damaged.

## Bare positions

A bare position is a number without a timestamp. Claim: no client or replica can refuse every bare position from a lost history, and accept every one from its own.

Let S be the disks of a stopped cluster, or a backup. A start from S is a function of S, the clocks, the random numbers and the requests. It cannot depend on an earlier start from S, because
a rollback erases every trace of that one, and two restores share no storage.

1. Take a run in which a consumer reads an item and stores the bare position p. Call it A.
2. Return to S, and run B with the same clocks, random numbers and request sizes, but with other contents. B gives its own item the position p.
3. A consumer of B that has read this item resumes at p, and must be served. The consumer of A resumes at p with the same messages, and must be refused. The cluster and the library
   have the same inputs in both cases, so one of the two answers is wrong.

So a check that never skips must refuse every bare position after the last start of all replicas. That is every `--from-op` and every `subscribe` in a cluster that has ever been restarted
or restored, so ordinary use would meet the refusal.

Random numbers can only make step 2 unlikely. A restore does that with its [gap](positions-after-restore.md#the-size-of-the-gap), and two draws among fewer than 2^53 ops are equal with a probability above 2^-53.
A restart cannot, because disk format 4 and replicas of 0.2.0 need consecutive ops, so there B reuses p with certainty.

Refusing each start beyond a confirmed primary's head would catch the cases in which B has not reached p yet, and lower 1 in 16,000 for two restores to about 1 in 280 million. It was not built.
It refuses valid starts in the future, needs a quorum where `resolve_position` needs none, and does not help once the log has passed p, as in the reproduction `caveats-6`.
