# Positions that carry their identity

This replaces the design of [positions after a rollback](positions-after-rollback.md), whose code is in commit `0230f188`.

## Problem

A consumer detected a rollback of all disks by reading its last item again and comparing a timestamp. That infers a fact which the log could
have recorded, and it had 31 bug notes and four open wrong answers. It could not work for a position without a timestamp, for a stream that
had had no item, or for a last item that was deleted. The table of view starts had been rejected only because replicas of 0.2.0 would have
compared it, and release 0.3.0 no longer runs beside them.

## Design

Each `ViewStart` entry has a random id, which begins a timeline. The executor keeps the first ops and ids of the last 4,096, and every reply
names the timeline of its op. A position has the timeline of the op before it. It is lost exactly if the cluster has another timeline at that op.

| Question | Options | Choice |
|---|---|---|
| Which timeline does a position get? | That of the reply needs no table. But a consumer that lags would then fail after a restore that has kept all its items. | That of its own op |
| Who compares? | The replica could check each fetch. The client must know the timelines anyway, to give them to items. It must also compare the pages that an export has prefetched, and the positions of idle watches, which no fetch names. | Only the client, so the rule exists once |
| How does the client learn the table? | A table in each reply costs bytes for every fetch. Ending each reply at a view start costs one fetch for each view, and computes a page for each. | One query when a reply contradicts the client's copy. It returns only the new timelines. |
| How large is the id? | 64 bits change the size of `Position` in C, Go and Java, and need a string in JSON. Ids are compared only at one op, so there is no birthday problem. | 32 bits, in the reserved field |
| Which views begin a timeline? | Only a view after a restart of all replicas can fork, but a primary can only infer that. | Every view |
| What do the ops of earlier releases have? | Without an id, their consumers would stay unchecked. A constant id was built first (`f9ff6f62`), because a restore of an old backup then keeps their positions. An independent tester (a model) showed that another upgraded cluster accepted them too, and skipped items. | The first new id. Such a restore now refuses those positions, which is an error instead of a wrong answer. |
| Does equality include the timeline? | A program that skips records with `position > stored` would process its last record twice after the upgrade. | No. Go's `==` does, so it has `Compare`. |
| How does a stored `Position` decode? | A third field makes `postcard` and `bincode` misread old bytes, which include the plain log's requests. | A marker in place of the op announces the third field in binary formats. |
| Is the log shorter, or does the replica lag? | A replica cannot tell for a timeline that it does not know. | A linearizable query, when a new connection reports an idle log. It only makes the error prompt. |

A stream has two positions: after its last item, and after the ops that it has passed without one. If only the second is lost, it returns to the first.

Entries are served by the protocol thread, which has no table. It learns the last applied timeline from the executor, and serves no entry of a
later view until that view's start is applied.

## What it does not replace

The plan was to delete the op gaps of restores too. They stay, for three reasons. Restored clusters already have gaps. `trim`, `read_at`,
`--at-op` and session ids take bare ops, which only a gap protects. And only a gap can tell a consumer the last op that was kept.

A bare op is still accepted at any op, because it is how a consumer chooses its first start. No check can refuse it after a rollback, as the
[earlier entry](positions-after-rollback.md#bare-positions) shows.

The ledger's replies, lookups and statements still give ops without timelines. Statement cursors keep their own hash of the last row.

## Tests

`positions::histories` runs twelve consumers of four kinds through seeded snapshots, rollbacks, failovers and restarts of consumers. Its model has no
timelines. The first version chose rollbacks independently of snapshots, so only 2 consumers survived one, and 75 failed. It could not have caught a stream
that keeps its passed ops. Most rollbacks now directly follow their snapshot. Four planted bugs, `timeline-*.patch`, each fail it.
