# J16: typed states with a wrong pairing have one digest, and some equal ones have two (open)

- **Found by:** a model that read the journal.
- **Symptom:** A `HashMap` is serialized as a list of keys and a list of values. Two states that pair the same keys and values differently are not reported as diverged.
  With a fixed hasher, equal states of that type are reported instead. So are equal replies that serialize a hashed collection as a list.
- **Cause:** A replica computes its digest alone, and [the bytes do not say which permutations the type undoes](../state-comparison.md#lists-in-a-typed-state).
- **Why it is open:** Zipping lists of equal length would guess, and would dispute two unrelated sets. Any change of a digest also differs from that of release 0.2.0 in a
  rolling upgrade. The exact fix sends the value to a peer whose digest may be wrong, for its `PartialEq`. Equal digests are the usual case, so that would transfer every state. None of these was built.
- **Test:** `pairing_of_keys_and_values_in_two_lists_counts`, `keys_and_values_of_a_map_with_a_fixed_hasher_have_one_digest` and
  `replies_with_a_listed_hash_set_have_one_digest` in `crates/vsrlog-core/src/value/list_order.rs` are expected to fail.
- **Remedy:** Use `BTreeMap` and `BTreeSet`.
