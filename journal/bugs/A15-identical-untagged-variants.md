# Identical `untagged` variants

- **Found by:** an independent tester (a model).
- **Symptom:** `Dollars(1)` decodes as `Cents(1)`, and a field with `#[serde(skip)]` as its default. This was read in the documents.
- **Cause:** Both values make the same calls to a `Serializer`.
- **Fix:** Typed states and messages require `PartialEq`, and must equal their decoding. A first attempt compared discriminants, which a `Serializer` cannot read from nested values.
- **Test:** `difference_that_no_serializer_observes_is_refused` in `crates/vsrlog-core/tests/typed.rs`, and `nested_untagged_variants_of_one_type_are_an_error`.
- **Cost and limits:** Every typed program needs the bound, and a `PartialEq` that compares a skipped cache stops the replicas at a checkpoint. A value with a NaN, and one that is passed to `write_value`, is still compared only by its serialization.
