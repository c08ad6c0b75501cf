# A replay stops at a request that an earlier release converted

- **Found by:** a review of the fix of `clients-2` (a model).
- **Symptom:** A log with a `Vec` that the replicas had applied as a `BTreeSet` no longer replayed.
- **Cause:** The stricter comparison also ran on requests that were admitted without it.
- **Fix:** New requests have another suffix. A committed request with the old suffix is decoded by the old rules, and gets its reply in the old encoding. Admission is strict for both suffixes.
- **Test:** `converted_request_of_the_second_format_replays_with_its_old_reply` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** For old requests, a conversion by a later change of the type is not detected, because it cannot be told from one at the commit.
