# A new field of an answer fails every old client

- **Found by:** an independent tester (a model).
- **Symptom:** After the replicas added a field to an answer, each read of an old client failed with "the type has no field".
- **Cause:** Clients decoded replies by the rule for stored data, which may lose nothing.
- **Fix:** A client's struct may ignore a field of a reply, if all of its own fields are present.
- **Rejected:** Ignoring every unknown field, as `serde_json` does. A renamed `Option` would then read as `None`, and a new `untagged` variant as an old one.
- **Test:** `client_ignores_a_new_field_unless_it_may_replace_an_own_one` in `crates/vsrlog-core/tests/typed.rs`.
