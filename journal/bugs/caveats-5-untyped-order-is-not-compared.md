# caveats-5: untyped states that differ only in order pass as equal (open)

- **Found by:** an independent tester (a model).
- **Symptom:** An untyped queue took its order from a `HashSet`. Three ready replicas gave three different answers.
- **Cause:** The default comparison ignores the order within a value, because a correct snapshot may copy a `HashMap` into a list.
- **Why it is open:** The library gets the same `Vec` from both programs, so neither its type nor its round trip shows a hashed collection. `Exact` detects the queue, as the
  reproduction's control shows, and disputes the correct program of `exact_comparison_detects_another_order`. Any other default also changes the digest that release 0.2.0 compares
  in a rolling upgrade. A comparison as a required argument of `write_value` was designed, and rejected before it was built: every untyped program would stop compiling, and a running
  cluster could still select only today's comparison without a shutdown. See [the other options](../state-comparison.md).
- **Test:** The reproduction `caveats-5` is expected to fail.
- **Remedy:** Select `StateComparison::Exact`.
