# Identical `untagged` variants (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** `Dollars(1)` decodes as `Cents(1)`, and a field with `#[serde(skip)]` as its default. This was read in the documents.
- **Cause:** Both values make the same calls to a `Serializer`.
- **Fix:** The discriminants of the outermost values are compared, which covers a request that is itself such an enum. A `Serializer` gets nested values as `?Sized`, so it cannot read theirs.
- **Test:** `outermost_variant_with_the_content_of_an_earlier_one_is_not_encoded` in `crates/vsrlog-core/tests/typed.rs`. `nested_untagged_variants_of_one_type_are_an_error` and `value_of_a_skipped_field_is_not_dropped` are expected to fail.
- **Cost and limits:** Nested enums and skipped fields stay open. Only a `PartialEq` bound would detect them. It would break every typed program, and stop replicas for a `NaN` or a skipped cache.
