# Typed states that differ without a majority

[One digest and one rule](state-comparison.md) have replaced this design.

## Problem

Three builds subtracted fees of 0, 1 and 2 from a request with an empty reply. Their checkpoints differed, no majority agreed, and
linearizable reads returned 100, 99 and 98 beside a warning. That split was only reported, because equal states can have different
checkpoints, and such a cluster must keep working.

## Options

Only the last option was built. The others were rejected by reading the code.

| Option | Result |
|---|---|
| Dispute every differing digest of a `serde` value | It stops correct clusters: `capture_value` may get JSON or a list made from a `HashMap`. |
| The same, only for a typed state machine | `into` and `with` can still encode a `HashMap` as a list. |
| Trust only lists whose type is `Vec` | A proxy struct for `into` has a real `Vec` in hashed order. |
| Decode the state again, and trust a digest that repeats | A map of two keys repeats with probability 1/2, so certainty costs about 32 decodings per checkpoint. A fixed hasher always repeats. |
| Let peers confirm each read during a split | It would cover untyped state machines, but needs answers at one op and new messages. An answer may also have a hashed order. |
| **A second digest that ignores every order** | Chosen. A checkpoint already fails unless its decoding has the same fingerprint apart from order, so only order can vary between equal typed states. |

A replica refuses reads if a quorum has reported that digest for one op, the values differ, and its own has no majority. Requests continue, because
replies are compared separately. The digest is in the manifest, so a difference in the checkpoints of a shutdown shows after the start.
Such a dispute requests a new checkpoint, which ends it if the cause was another release's types.

The first version believed any majority. Two restored replicas then answered with a double payment, because their next restart had reset the reply checksum
while the correct replica was paused. As with replies, one of the majority must now have restored no later than each differing peer.

## Limits

States that differ only in the order within a list, a tuple or a byte string, and untyped state machines, still get only the warning.
Such a majority ends the dispute even if it includes a copy from a state transfer. All reads then return one value, but no operator chose it.

## Cost

A typed state machine's checkpoint takes one more pass over its bytes, off the commit path, and its heartbeat has 8 more bytes. The pass was not timed.
