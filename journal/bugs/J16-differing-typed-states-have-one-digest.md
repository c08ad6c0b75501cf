# J16: typed states with a wrong pairing have one digest, and some equal ones have two (open)

- **Found by:** a model that read the journal.
- **Symptom:** A `HashMap` is serialized as a list of keys and a list of values. Two states that pair the same keys and values differently are not reported as diverged.
  With a fixed hasher, equal states of that type are reported instead. The case of [a reply with a listed set](listed-reply-1-reply-with-listed-set-diverges.md) is fixed.
- **Cause:** A replica computes its digest alone, and [the bytes do not say which permutations the type undoes](../state-comparison.md#lists-in-a-typed-state).
- **Failed attempt:** A prototype rotated all lists of one length together. If the decoded state was still equal, it hashed those lists row by row. That needs no guess, and it fixed
  both tests below. But a third test showed another digest for a correct map with a random hasher, which release 0.2.0 runs. Its first upgraded replica would stop as diverged.
- **Why no compatible fix exists:** Replicas compare one digest. Each of the two pairings is the correct state of some cluster, so each must keep the digest of 0.2.0 during an upgrade, and that is
  the same for both. The prototype can be used only in a format that starts once every member supports it, as [store-4](store-4-compatible-change-of-table-diverges.md) needs too.
- **Test:** `pairing_of_keys_and_values_in_two_lists_counts` and `keys_and_values_of_a_map_with_a_fixed_hasher_have_one_digest` in `crates/vsrlog-core/src/value/list_order.rs` are expected to fail.
- **Remedy:** Use `BTreeMap` and `BTreeSet`.

## Ways around that proof

These were examined by reading the code, and none was built.

| Option | Why not |
|---|---|
| A second digest that only upgraded replicas compare | Release 0.2.0 has the same wire version, so the heartbeat cannot grow. A checkpoint that 0.2.0 saved has no such digest, and so equals both pairings, which differ from each other. The rule for a majority needs a transitive equality. |
| Add the pairing to the checksum of the replies | Release 0.2.0 compares that too. |
| A `ViewStart` entry selects the new digest once every member is upgraded | Release 0.2.0 refuses an entry with an unknown field or format. No replica could return to it, whatever its state is, and `break3-replay-2` requires that return. |
| Refuse a state whose lists a decoding reorders | It stops a correct cluster of 0.2.0, at a checkpoint that depends on the seed of a hasher. |
