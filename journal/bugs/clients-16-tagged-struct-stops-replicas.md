# A struct with a tag stops the replicas

- **Found by:** an independent tester (a model).
- **Symptom:** `#[serde(tag = "type")]` on the state stopped replicas at their first checkpoint.
- **Cause:** `serde` ignores that tag, and the decoder refused every ignored value.
- **Fix:** An ignored string passes the decoder, and must be in the new encoding of the value.
- **Test:** `struct_with_a_tag_round_trips` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** The tag is the name of the type, so a renamed one needs `#[serde(rename)]`.
