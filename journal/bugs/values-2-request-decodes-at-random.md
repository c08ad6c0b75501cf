# A request decodes at random

- **Found by:** an independent tester (a model).
- **Symptom:** A `Vec` of `HashMap`s that are written as pairs was refused, or stopped replicas after its commit.
- **Cause:** Elements were matched by a hash that depended on the order of their own elements.
- **Fix:** Elements without an exact match are matched by a hash that ignores nested order.
- **Test:** `nested_hash_map_that_is_written_as_pairs_is_accepted_in_every_order` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** Such a collection is still recognized by 32 repeated decodings. If all have one order, the replica stops, and a restart continues.
