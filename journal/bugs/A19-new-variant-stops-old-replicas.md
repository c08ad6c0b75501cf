# A new variant without a new version stops old replicas (open)

- **Found by:** an independent tester (a model), in the documents.
- **Symptom:** In a rolling upgrade that does not raise `VERSION`, a request with a new variant stops each old replica until it is upgraded.
- **Cause:** Only the primary validates a request before it is committed.
- **Fix:** None was implemented. `serde` reveals no schema below `flatten`, `tag` or `untagged`, so a comparison of schemas would be partial.
- **Test:** `new_variant_without_a_new_version_is_refused_while_a_replica_lacks_it` in `tests/cluster/typed.rs` is expected to fail.
