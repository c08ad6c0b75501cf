# break-restore-8: the proof for a NaN trusted every standard type

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a NaN, an exhausted `RangeInclusive` yielded its last value again after a restart.
- **Cause:** `value/coverage.rs` accepted every path in `core`, `alloc` and `std`. `serde` omits that range's flag, and the flow label of a `SocketAddrV6`.
- **Fix:** It accepts a list of standard types whose serialization is complete.
- **Test:** `state_with_a_nan_is_refused_if_it_may_have_data_that_is_not_serialized` in `crates/vsrlog-core/tests/typed.rs`, and the reproduction.
- **Cost:** A NaN beside any `RangeInclusive`, `SocketAddr` or `SocketAddrV6` needs `total_cmp`.
