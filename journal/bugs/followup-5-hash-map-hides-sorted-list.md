# A flattened `HashMap` disables the order check of a whole value

- **Found by:** an independent tester (a model).
- **Symptom:** After a request's `Vec` became a `BTreeSet`, the committed 3, 1, 2 replayed as 1, 2, 3. The checks of a sender and of a checkpoint had the same gap.
- **Cause:** Any order was accepted everywhere in a value once one part of it had a random order.
- **Fix:** The encoder traces the path of each collection, and only the paths whose order varies between decodings are exempt. A `BTreeSet` never is.
- **Test:** `hidden_hash_map_does_not_exempt_a_stored_list_from_the_order_check` and `hidden_hash_map_does_not_exempt_a_sent_list_from_the_order_check` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** A value with a hidden hashed collection is encoded several more times, which was not timed. In a stored value, the exemption includes the collections inside the hashed one, because its elements are matched by a hash without order.
