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
