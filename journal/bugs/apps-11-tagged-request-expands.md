# A tagged request exceeds the limit on its decoded size (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** 300 kB of `None`s below `serde(tag)` decoded to 79 MB and executed. The limit was 36 MB.
- **Cause:** `serde` builds the final type from its own buffer, without a call to the decoder.
- **Fix:** Each element of a collection counts at least the size of its type. In a buffer, a `None`, a unit, a variant, a struct or a map counts at least 512 bytes, before `serde` builds the final type.
- **Test:** `buffered_request_that_expands_in_memory_is_refused` and `untagged_elements_count_with_their_size` in `crates/vsrlog-core/tests/typed_replicas.rs`. `few_large_buffered_elements_are_refused` is expected to fail.
- **Cost and limits:** A new request with about 37,000 or more buffered `None`s or small variants is refused even if their type is small. Committed entries have no limit. The limit can still be exceeded by buffered elements of over 512 bytes, and by large ones that are built from a number, a string or a sequence. Measuring the decoded value does not work: it comes after the allocation, and a `Serializer` gets the elements of a `Vec` only as opaque references.

## A second attempt (L15)

The limit needs the size of an element that `serde` builds from its buffer. These ways to learn it were examined by reasoning, and none was built:

| Option | Why not |
|---|---|
| Decode a copy whose lists are cut to two elements, and take the distance of their addresses | Reading the address from an opaque reference needs `unsafe`. An `untagged` enum can also build a large variant, discard it, and return a small one. |
| Make a probe fail inside the element, and measure the stack in the constructor of the error, which is the only call that reaches this library | The depth includes every outer frame and depends on the optimizer, so ordinary requests would be refused. |
| Assume more than 512 bytes | Any number is too low for some type, and each doubling halves the longest valid list. |
| Count allocations | Only the program can install an allocator, and it cannot end a decoding without an abort. |

Only a client that may submit requests or queries can use this. A `Box` around the large content of such an element removes the expansion.

## A third attempt: the stack depth of two probes

A prototype decoded a tagged request twice, once with an invalid list and once with an invalid element, and recorded the stack address in the constructor of each error.
The difference of the two depths excludes the outer frames, which was the objection to the second option above. `Large` is `[[u64; 32]; 32]`, and all numbers are bytes.

| Element | Size | Difference at `opt-level` 0 | At `opt-level` 3 |
|---|---|---|---|
| `Option<u64>` | 16 | 1,280 | 224 |
| `Option<u64>`, with `Large` in another variant of the request | 16 | 1,280 | 224 |
| `Option<Box<Large>>` | 8 | 17,712 | 25,056 |
| `Option<Large>` | 8,200 | 83,120 | 41,424 |

It fails because the content of a `Box` is also built on the stack. A factor that counts the last element in full counts the boxed one as about 5,000 bytes instead of 8. So it refuses
a valid list of about 3,400 boxed elements, which is the documented remedy. The factor also differs between builds, so replicas would disagree on a request.

## Why no exact limit is possible

Take `enum Slot { Empty, Full(Large) }`, the same enum with `Box<Large>`, and a tagged request with a list of `Empty`. The first must be refused, and the second is valid.
The decoder gets the same calls for both, because it only fills the buffer. `serde` then allocates the list without any call of this library, since no error occurs. Afterwards, a `Serializer`
gets the same type names, a reference of 8 bytes, and the same unit variant. So a check accepts both or refuses both, unless it reads addresses with `unsafe`, or observes the allocator.
An address exists only after the allocation that the limit must prevent, and a client can make the decoding fail after that allocation. The allocator belongs to the program.
