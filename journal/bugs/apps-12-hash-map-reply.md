# A `HashMap` in a reply stops a correct replica (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** Two replicas ordered two entries alike by chance, so the third stopped as diverged.
- **Cause:** The reply had the iteration order of the map, and replicas compare its bytes.
- **Fix:** Typed messages and states have each `HashMap` and `HashSet` in the order of its encoded keys. Replies to requests of earlier formats keep their bytes.
- **Test:** `equal_hashed_collections_have_equal_bytes` in `crates/vsrlog-core/tests/typed_replicas.rs`. `equal_flattened_hash_maps_have_equal_bytes` is expected to fail.
- **Cost and limits:** Each key is encoded twice and sorted, which was not timed. `flatten`, `into` and `with` hide the type. Sorting those entries would silently reorder an insertion-ordered map, whose `PartialEq` ignores the order too.
