# A negative decimal zero stops every replica

- **Found by:** an independent tester (a model).
- **Symptom:** A state with the decimal `-0.00` failed its checkpoint.
- **Cause:** `rust_decimal` writes the sign of a zero, and drops it in a decoding.
- **Fix:** If a value equals its decoding, and they differ only in that sign, the decoding is stored. So a restored replica writes the same bytes as the others.
- **Test:** `negative_decimal_zero_is_stored_as_zero` in `crates/vsrlog-core/tests/typed_replicas.rs`.
- **Cost and limits:** It is still refused beside a NaN, and in `write_value`. A program that formats the zero into a string can observe that a restore removes the sign.
