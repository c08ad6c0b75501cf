# A `Vec` of an enum is sorted as a `BTreeSet`

- **Found by:** an independent tester (a model).
- **Symptom:** `[Wire, Card]` was restored as `[Card, Wire]`.
- **Cause:** The comparison took any two variant names for aliases.
- **Fix:** Names must be equal after the resolution of `values-1`.
- **Test:** `variant_that_is_decoded_as_another_is_refused` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** An unknown variant that `#[serde(other)]` would replace is refused too.
