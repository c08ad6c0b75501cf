# A `Put` request executes as `Delete`

- **Found by:** an independent tester (a model).
- **Symptom:** An `untagged` variant with an omitted field decoded as an earlier variant without that field.
- **Cause:** The fingerprint ignored `skip_field`.
- **Fix:** It hashes the name of each omitted field.
- **Test:** `variant_whose_omitted_field_selects_another_is_not_encoded` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** None.
