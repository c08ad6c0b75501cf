# caveats-5: untyped states that differ only in order passed as equal

- **Found by:** an independent tester (a model).
- **Symptom:** An untyped queue took its order from a `HashSet`. Three ready replicas gave three different answers.
- **Cause:** The default comparison ignored the order within a value, because a correct snapshot may copy a `HashMap` into a list. The library gets the same `Vec` from both
  programs, so [no default suits both](../state-comparison.md).
- **Fix:** A value that can have an order has no default. `capture_value` and `write_value` compile only for numbers, and for maps and sets of them, whose digest is exact
  already. Every other snapshot passes a `StateComparison`, and the compiler's error says which. No digest changes, so a program that passes its previous comparison upgrades one replica at a time.
- **Test:** The two `compile_fail` examples of `ValueWithoutOrder`, the tests in `checkpoint/comparison.rs`, and the reproduction `caveats-5`, which fails if the snapshot of its original program compiles.
- **Cost:** An untyped program whose value has a struct, a list, a tuple or a string must change one call. One that selects `UnorderedValue` still has no check of its order.
- **Rejected:** A required argument for every value, which also breaks programs that gain nothing. A refusal at run time, which would stop a correct cluster at its first checkpoint.
