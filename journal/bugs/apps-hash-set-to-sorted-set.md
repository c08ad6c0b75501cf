# A stored `HashSet` cannot become a `BTreeSet`

- **Found by:** an independent tester (a model).
- **Symptom:** The documented remedy for a divergence was refused as a changed order.
- **Cause:** A `HashSet` whose elements have no names had the encoding of a `Vec`.
- **Fix:** Every `HashSet` has the tag of a set.
- **Test:** `hash_set_is_restored_as_a_sorted_set` in `crates/vsrlog-core/tests/typed_replicas.rs`.
- **Cost and limits:** An older checkpoint lacks the tag, so the type may change only after the next checkpoint.
