# The encoding of `serde` values

## Problem

Checkpoint values and typed calls were `postcard`, which stores no names. A state with
`#[serde(skip_serializing_if)]` was written without an error, the log was trimmed, and no replica could restore it. Two
swapped fields of one type restored with exchanged values. Replies had the same faults, and requests with a skipped field
were refused.

## Options

One thread, best of five, beside other load. "Map" is a `BTreeMap` of a million structs of four fields; "bytes" is a
`Vec<u8>` of a million random bytes.

| Encoding | Map: size, encode, decode | Bytes: size, encode, decode | `(Some(None), Some(()))` |
|---|---|---|---|
| `postcard` | 22.6 MB, 29 ms, 130 ms | 1.00 MB, 0.5 ms, 0.7 ms | equal |
| CBOR (`ciborium`) | 58.2 MB, 98 ms, 408 ms | 1.91 MB, 6.8 ms, 23 ms | **reads back as `(None, None)`** |
| MessagePack with names (`rmp-serde`) | 58.2 MB, 106 ms, 200 ms | 1.50 MB, 2.4 ms, 2.9 ms | **reads back as `(None, None)`** |
| Our own, with each name stored once | 32.1 MB, 60 ms, 202 ms | 1.00 MB, 1.3 ms, 1.0 ms | equal |

I expected to take CBOR. It would have turned a state that round-trips today into a silently different one after a restart,
and would have halved the largest `Vec<u8>` in a request. An adapter that marks `Some` needs a wrapper for every method of
both `serde` traits, which is as much code as a format. `postcard` with a fallback to CBOR fails for a type that has both a
nested option and a skipped field. So the format is ours, in about 600 lines.

## Decisions

- **Strict decoding.** `serde` visitors convert integers to floats, sequences to structs and unit to `None`, and skip unknown
  fields. Each of these is an error here, because a renamed `Option` field would otherwise restore as `None`.
- **Buffered content.** With `flatten`, `untagged` or `tag`, `serde` skips unknown fields in a buffer that the decoder never
  sees. My first version documented that as a limit. It now encodes such a value again and compares the field names. Other
  types do not pay for that.
- **Human-readable.** That buffer always claims to be human-readable, so an `IpAddr` inside it decodes only if it was written so.
- **A value is decoded before its checkpoint is saved.** That costs a second copy of the state for a moment, on the background
  thread. It needed a `DeserializeOwned` bound on `write_value`. Continuing without checkpoints after a failure was rejected:
  the disk would fill later and far from the cause.
- **The log selects the format.** If the binary did, a replica that restored a checkpoint before an upgrade would disagree with
  peers that capture it again afterwards, and would be stopped as divergent. So `ViewStart` names the format, and the old writer
  stays for entries before the first new `ViewStart`.


## Untagged enums

`enum Amount { Narrow(u32), Wide(u64) }` with `#[serde(untagged)]` restored `Wide(1)` as `Narrow(1)`, and the check above passed,
because it asked only whether the bytes decode.

| Option | Result |
|---|---|
| Encode the restored value and compare the bytes | Misses this very case, since the encoding omits widths and type names. It also refuses a `HashMap` in a request, whose order changes. |
| Refuse every type that calls `deserialize_any` | Refuses `flatten`, internal tags, JSON values and unambiguous enums, and does not see an enum inside another's buffer. |
| Require `PartialEq` | Exact, but it changes every type of every program, and a `NaN` or a skipped cache would stop the replicas. Adopted later: see `bugs/A15-identical-untagged-variants.md`. |
| Feed the type a value that fits no variant, and count the errors with equal expectations | Cannot tell `Cents(u64), Dollars(u64)` from the correct `Known(Code), Other(u64)` with `try_from`, and would stop the replicas for it. |
| Compare a hash of all that a `Serializer` observes | Chosen: methods, values, type names of fields and collections, in any order of elements. |

The sender compares, because only it has the original: the client for a request, and the replica for a reply or a checkpoint. Every
value is compared. At first a message was compared only if its decoding called `deserialize_any`, so that a request could normalize its input on
purpose. That was wrong: with `skip_serializing_if` and a different `default`, 0 arrived as 1, and a flattened `None` arrived as `Some`. A
`Deserialize` can change a value without any call that the decoder could notice, so no cheaper condition is as strong. Each typed message
costs one more decoding, whose time is in the first table, and two hashes, which were not timed. State machines on bytes do not pay that.

**What remains cannot be seen through `serde`.** For an untagged newtype variant the derived code is
`Variant(field) => field.serialize(serializer)`. If two variants make the same calls with the same type parameters, every serializer
gets identical input from both, so no function of that input differs. The serializer holds the enum only as `&T` with
`T: ?Sized + Serialize`, which rules out `mem::discriminant`. The deserializer never sees the original.
`untagged_variants_of_one_type_are_equal_for_a_serializer` pins this down.

## Byte vectors

A typed `Vec<u8>` was 100 times slower than `Bytes`, because `serde` passes it element by element. Each byte got a tag that was removed again, a
step in two fingerprints, and a check of the decoded size. These are the best of 200 calls for 100 KB, as ranges over three runs beside other load:

| Change | Encode and verify | Decode and compare |
|---|---|---|
| None | 1,200 to 1,350 µs | 230 to 340 µs |
| `collect_seq` copies and hashes a collection of `&u8` as one block, and the size is charged once | 127 to 150 µs | 124 to 133 µs |
| The visitor also owns the cursor, which then stays in registers | 69 to 79 µs | 56 to 63 µs |
| `Bytes`, for comparison | 10 to 14 µs | 3 to 4 µs |

What remains is the loop in `serde` that pushes each byte. Replacing it needs a cast of the visitor's result, and the core has no `unsafe`.
My first runs showed `Bytes` four times slower after the change. That was glibc returning memory between calls, so all rows set `MALLOC_TRIM_THRESHOLD_`.
