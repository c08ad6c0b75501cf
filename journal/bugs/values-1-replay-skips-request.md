# A replay skips an acknowledged request

- **Found by:** an independent tester (a model).
- **Symptom:** After a variant in a `HashSet` got an `alias`, a start applied the request, stopped or skipped it, at random.
- **Cause:** The comparison of `clients-1` matched an aliased key only at the same index. `apply` answered a failed decoding with an error, although the validator had accepted the request.
- **Fix:** Aliases are resolved before the comparison, by the identifier that `Deserialize` reads for each name. `apply` panics if it cannot decode a request that its own validator has accepted.
- **Test:** `validated_request_that_fails_to_decode_is_not_skipped` in `typed/mod.rs`, and `aliases_in_a_hashed_collection_are_accepted_in_every_order` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** A value with an alias, or a refused one, is decoded twice more.
