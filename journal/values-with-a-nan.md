# What can be verified of a state with a NaN

A checkpoint is compared with its decoding by `PartialEq`. With a NaN, that is false for every pair, and only a `Serializer` can compare the two.
A tester (a model) showed two effects: a `#[serde(skip)]` balance was lost with only a warning, and a correct state stopped all replicas.

## The correct state

It had a `HashMap` with a fixed hasher, written by `collect_seq(map.iter())`. After removals, the decoded map has a lower capacity and another order.

| Option | Result |
|---|---|
| Accept any order beside a NaN | A queue whose `Deserialize` sorts it would change silently. That turns a stop into a wrong answer. |
| Compare the digests of `digest.rs` | The map is encoded as a sequence, whose digest must depend on its order. |
| Recognize the iterator by its `type_name`, also below `map`, `filter` and `cloned` | Chosen. No byte changes, and a reordered list beside the map is still refused. |
| Replace each NaN with 0 while decoding, permute the elements, and ask `PartialEq` whether two results with different orders are equal | Sound for any type, but it needs a hash collision, so small maps would still stop. Not built. |

The test is `nan_is_storable_beside_the_iterator_of_a_map_with_a_fixed_hasher`. A map that is first copied into a `Vec`, or written by `serialize_seq`, shows no type.
It looks like a list that `Deserialize` sorts by a hash, and still stops the replicas before they trim their logs.

## The lost field

Take two programs with the same struct, `Serialize`, `Deserialize` and `Clone`. One derives `PartialEq`, and the other ignores the skipped field, as a cache. They differ only in
the comparison of two values without a NaN, of which one has a non-default skipped field. A checkpoint can obtain no such value: each clone has the NaN, and each decoding has the default.
So a check at a checkpoint accepts both programs or stops both.

Variants of an `untagged` enum are already told apart by the serializer methods and type names of their content. `Cents(5_u64)` and `Dollars(5_u64)` make the same single call.

These options were examined by reasoning, and none was built:

| Option | Why not |
|---|---|
| Find unserialized bytes from the addresses and sizes of the fields | A valid cache has them too, and a skipped `bool` hides in padding. |
| `mem::discriminant` of each field | A `Serializer` gets fields as `T: ?Sized`, and elements as opaque references. It is applied to the outermost value only. |
| Compare the memory of the two values, or overwrite the NaN in a clone | Reading padding and writing through a shared reference are undefined behavior, and an `Arc` shares the NaN with the live state. |
| Save no checkpoint while the state has a NaN | The log fills, and a correct cluster stops. |
| Continue from the decoded state at each checkpoint | All replicas then agree, but lose the field at once. |
| Apply each later request to the decoded state too, and compare the replies | It doubles the cost of each request, and the first difference may come after the log is trimmed. |

A second model tried to refute the argument, also by reasoning, and failed:

| Option | Why not |
|---|---|
| Compare the output of `Debug` | It is a new bound for every type, and a derived one prints a valid cache too. |
| Replace each NaN while decoding, and check that value | Every decoded value already has the default and the earlier variant, so it passes. |
| Apply later requests to that value, and check the result | No correct run need reach that state, so a failure proves nothing. The request that set the field may not recur. |
| `deserialize_in_place`, to overwrite only the NaN of a clone | It assigns the whole value, or with its Cargo feature resets the skipped fields. |
| Check the states between two checkpoints | It finds a mistake that precedes the NaN, for a serialization of the state per request. It finds none if the initial state has the NaN, as an average of no samples does. |
| Refuse an `untagged` enum with two variants of one type | A decoding stops at the first variant that fits, so it never shows the second. |

If every reachable state has a NaN, `PartialEq` is constantly false, and says nothing. What remains is whether `apply_request` or `answer_query` can ever
depend on the lost data, which is undecidable. The case was therefore put in the fault model at first.

## The refusal

That argument shows only that a check must treat a cache and a balance alike. Losing the balance is worse than stopping for the cache, so both are now
[refused](bugs/caveats-4-nan-lets-checkpoint-lose-data.md). The first rejected option then works in the other direction: it cannot prove that a
field is lost, but it can prove that none is.

| Option | Result |
|---|---|
| Refuse every state with a NaN | It also stops a struct of a mean and a count, or a map of floats. |
| An option that accepts the weaker check | It is a change of the code like `total_cmp`, which gives the full check. |
| Sizes from the decoder alone | It does not see `serialize_with`, which can round a value. |
| Sizes from the serializer alone | It gets the elements of a collection as opaque references, without their size. |
| **Field sizes from the serializer, and struct sizes from the decoder** | Chosen. A field on the serializer's own stack is a computed value, and is refused too. |

The state with the fixed hasher above has a custom `Serialize`, so it needs `total_cmp` again. Its iterator is still recognized in replies.

## Padding

A tester (a model) then showed that the refusal [stops a correct cluster](bugs/break-restore-3-nan-stops-correct-state.md). Compare `{ mean: f64, count: u32 }` with the
same struct and a `#[serde(skip)] cents: u32`. Both have the same size, alignment, niches and field offsets, and make the same calls of a `Serializer` and a `Deserializer`.
With a NaN, both are unequal to everything. Safe code with the bounds of a state can observe nothing else, so it accepts both or refuses both. Only the last option was built.

| Option | Result |
|---|---|
| Refuse only a struct that is larger than its serialized fields and their padding | It stops few correct programs, and silently loses the `cents`. |
| Replace the NaNs before the comparison | That is possible only in a decoding, which has lost the field already. The original is behind shared references. |
| Copy the unserialized bytes of the original into such a decoding, and compare it with another one | It is exact for a struct. It needs `unsafe` code whose soundness depends on the application's `Serialize`. |
| Count the fields through `Deserialize` | The list of names, the indexes and the error for a short sequence that `serde` derives all omit a skipped field. |
| Use `Debug` only where the type has it | Generic code needs specialization for that, which stable Rust lacks. |
| Require `Debug`, and compare its output | It shows skipped fields and variants. Every state and table without it stops compiling, also those without a float. |
| Refuse at the start every type that could hold an unverifiable NaN | Nothing stops later, but nearly every program with a float is refused, and `serde` hides the types below `tag`, `untagged` and `flatten`. |
| Keep serving, and save no checkpoint while the NaN is present | A NaN that stays fills the log. It does not help a table, which loses the field at the write. |
| **Keep the refusal for every stored value, and also check a restored state** | Chosen. Nothing is lost, and an upgrade fails at its first replica. A new NaN can still stop a correct cluster. |
