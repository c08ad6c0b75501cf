# An epoch change without a view change

## Problem

Demotion after 10 s was the best policy in [the comparison](automatic-demotion.md), but could not be the default.
Every change of membership started a view. `zone_loss.toml` keeps a zone down for 30 s and allows one view, so a
demotion and a promotion made three. `zone_then_primary.toml` needs the demotion within 15 s, and passed only with
its own timeout. `replace_all.toml` started 18 views, and in each one every client sent its requests again.

## Options

| Option | Verdict |
|---|---|
| Count only views with another primary | The same pauses under another name. |
| Demote only if the lost zone was not the primary's | It passes both files, and has no other reason. |
| Use the new quorums once the entry commits, as Raft does | Three of the four remaining voters do not meet three of the six old ones, and a replica that missed the entry can still start a view with the old quorum. |
| Keep admitting, and commit under both quorums until the switch | No pause at all. But entries of two epochs are then uncommitted together, previous voters acknowledge as standbys, and every backup that counts acknowledgements must know where the switch is. Not built. |
| **The primary keeps its view, once V previous voters have confirmed the epoch** | Chosen. |

A view change does three things: it selects a log, it makes the old primary harmless, and it proves that a quorum has
left. When the primary stays and appends nothing after the committed entry, only the proof is needed. There is no vote,
no selection, no `ViewStart`, no reload of the sessions, and clients send nothing again. If the proof does not arrive,
the earlier design is the fallback, and it is still used when the primary itself stops being a voter.

A view change needs two rounds, the votes and their confirmation, because a voter may lose its disk and recover into
the old view between them. Here that recovery needs the very primary that is asking, so one round is enough if it
answers no probe.

## Model check

The model of epochs got the new steps before the code did. Each confirmation is a step of its own. Each of the four
rules has a counterexample within 170,000 states, and two of them are not obvious:

- **The primary answers no probe of the new epoch either.** The new voters' recovery quorum does not meet the old
  epoch's views. A voter of such a view could be erased, recover into the continued view, and confirm it.
- **A confirmation must answer the primary's question.** A backup may apply the entry first. If its heartbeat counted,
  it could be erased afterwards and recover into the old epoch through a primary that had not yet left it.

The first larger searches failed, and the model was wrong. It gave an erased replica "the head of the lowest view that
could answer", and for a waiting view I had used the `EpochStart` entry that it would append. Any later view then
verified the replica, although that entry never came to exist. Such an answer now counts only when the epoch starts.

One rule is outside the model. A read index is the highest op that R voters may hold, and the new voters need not hold
what the old ones committed. It is now at least the `Reconfigure` entry.

## Cost of a change

The longest time without a reply, in the simulator, with 2 ms between zones, 0.3 ms per sync and a request every
0.5 ms. Ranges are over four to six seeds.

| Change | Before | After | What remains |
|---|---|---|---|
| An epoch with the same primary | A view change, as in the next row | 4.3 ms | The confirmation and the next request: two round trips and two syncs |
| An epoch with another primary | 8.0 to 8.7 ms | The same | Votes, confirmation, `ViewStart` and the next request |
| A handover | 8.0 to 9.7 ms | 4.5 to 7.8 ms | The same, without the last if requests were in flight |

The trace of a handover had one avoidable round trip. The old primary keeps admitting until it hears of the new view.
The successor dropped those entries, selected the old primary's log, and fetched them again. It now keeps them until
it has selected. Stopping admission at the offer would do the same, but would also pause a primary whose successor is dead.

Admitting requests before `ViewStart` commits would save one more round trip. The session table is known only once
that entry is applied, so it was left.

## With real processes

The only machine free for this had 8 cores for twelve replicas, the emulator and the clients, on a busy host. Its runs had
gaps of up to 39 ms before any fault, so they show counts and not latency. With 10 million accounts and 60,000 transfers/s,
`replace_all.toml` started 2 views instead of 18, with a longest gap of 48 ms instead of 66 ms, in one run each.

The longest gaps fell at the moments when a replica joined or left: 30 to 47 ms with 120 clients, and up to 22 ms with 6.
That suggests the clients' TLS handshakes with the new replica, of which one client thread does 16 at a time. Spacing the
dials of one destination by 2 ms showed no gain beyond the noise, and was not kept:

| Longest gap, ms | Unpaced | Paced |
|---|---|---|
| `replace_all` | 49, 32 | 59, 36 |
| `rolling_upgrade` | 31, 32 | 40, 24 |
| Replacement, 100,000 accounts and 1,000 single transfers/s | 64, 71, 81 | 64, 41, 59 |
| Upgrade, likewise | 35, 23, 37 | 31, 27, 31 |

Whether a starting replica delays clients on a machine with spare cores is therefore still open.

## Smaller decisions

- **The encoding.** `first_primary: Option<ReplicaId>` became an enum whose first two variants have the same bytes, so
  superblocks, entries and checkpoints of disk format 1 open unchanged.
- **No `Checkpoint` entry after `Reconfigure`.** It used to be allowed. It would be an entry of the old epoch that the
  new quorum could commit before the proof.
- **Removal takes effect after 32 timeouts.** A replica that was removed and added again stopped at every start if its
  own log or a lagging peer showed it the removal first. Staying in the old epoch for 2 s is harmless, since that is
  what it does until it learns anything. The simulator's liveness check no longer erases such a replica.
- **Fewer than three voters need a flag.** The audit's `member demote` of two voters raced with the automatic demotion
  of two others. Only the primary knows the voters at that moment, so it refuses, and not the command.
