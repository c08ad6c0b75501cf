# Comparing the results of two releases

## The problem

The guide lets a release add a field with a default. Replicas compared bytes, and three changes made that fatal together: idle checkpoints
compare states within a second, the [replay check](replay-check.md) compares with the previous binary, and [verdicts](divergence-verdicts.md) are stored.

| Change | `da86d9a9` promised | `da86d9a9` did | With those three changes |
|---|---|---|---|
| A state field, rolling | Only with `skip_serializing_if` | By its code, it worked unless a checkpoint fell into the upgrade | The first upgraded directory was lost |
| A reply field, rolling | The same | The minority stopped, old or new, and the cluster served (run) | With two of three upgraded, the cluster stopped |
| Either, after a kill of all replicas | Compatible | All replicas ran (run) | A reply field was refused |

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| Comparing only replicas with one executable | Rejected. Changed logic always comes with another executable. |
| The newer binary decodes the older one's bytes, and uses `PartialEq` | It handles every default, but must transfer each compared state and reply, and after a kill only a checksum of the old replies exists. |
| Learning each default by decoding a value without that field | One decoding of the whole state for each field. A changed default would change the digest. |
| A digest from a `Serializer` | It needs a new method of `StateMachine`, which an existing wrapper would not forward. |
| **A digest of the encoded bytes that ignores empty fields and the order of fields and maps** | Chosen. It needs no type, and no knowledge of the other binary. |

A checkpoint also holds retained replies, whose sizes decide which are evicted. Its digest covers typed replies only through their running checksum.
The manifest's root stores the digests, because a checkpoint may inherit its value from an earlier one.

## What the digest cannot tell from changed logic

That is a new field with a nonempty value, a value with over 256 levels, and an application's own encoding.

- If the upgraded replicas are a minority, they are outvoted. They compare each checkpoint before saving it.
  Comparing only the first checkpoint would miss a field of an element that is inserted later.
- If the replies first differ when they are a majority, the cluster refuses clients until `keep-state`. A first version let that majority continue. But a
  rolling upgrade is the usual reason for a restore, so one that omits a cache then [executed a payment twice](bugs/upgraded-majority-serves-wrong-state.md).
- With equal halves no majority exists, so differing replies stop the cluster until `keep-state`.

A rule that waits for any majority of other executables would deadlock three different builds. The awaited majority must have one executable.
Without a validator the executables are unknown, so the first checkpoint after a restart is compared too. A first draft used "the state is not yet
independent" for that, but a restored state is confirmed at once if its peers have the same checkpoint.

## Cost

A heartbeat has 8 more bytes. A reply is digested after it is sent, and a state on the checkpoint's thread. A replica of the minority executable
saves each checkpoint only after its fastest peer, and so does any restarted replica once.

## What only the type shows

The digest of the bytes equated zero with a nonempty default that `skip_serializing_if` omits, and ignored the order of an `IndexMap`. Both were reproduced as wrong
reads from one replica with changed logic. `serde` does not tell the encoder that a present field could have been omitted. Only the last option was built.

| Option | Result |
|---|---|
| Count each omitted field | A rolling upgrade could not add such a field. |
| An exact digest between equal schemas | Changed logic and a new field come in one release, and `flatten` and `untagged` hide a schema. |
| Recognize ordered maps by `type_name` | It misses `flatten`, `serde_json::Map` and an application's own map. |
| Cache the result of the last option for each type | A result can depend on the value, so two replicas could cache different ones. |
| **Decode modified bytes, and encode the result** | Chosen. An empty field counts if it stays absent after its removal. An order counts if a decoding keeps both it and its reverse. |

A checkpoint pays one more encoding, one decoding for each declared field that is empty somewhere, and 2 to 48 for each type of ordered map, the most for one with
two keys. A required field ends its decoding at the first empty occurrence. This runs on the checkpoint's thread. A reply with an empty field or a map pays the same and one more decoding, after it is sent. Decoding only the affected part of the state would be faster.

These limits remain:

- A wrapper that does not forward `StateMachine::compute_reply_digest` keeps the digest of a reply's bytes.
- A value with over 256 groups of empty fields and maps keeps it too. A first version had no limit, but a handwritten `Serialize` that passes a name as a `str` looks like an
  enum with a variant for each element, and took quadratic time.
- If a `Deserialize` refuses the modified bytes, the field or the order does not count.
- A hidden `HashMap` with a fixed hasher, all of whose keys collide, preserves its order. Replicas whose tables have other capacities then disagree.
