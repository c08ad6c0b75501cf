# A short tuple shifts its values

- **Found by:** an independent tester (a model), before the change was released.
- **Symptom:** After `Payment(account, amount)` became `Payment(account, fee, amount)`, each stored amount was restored as a fee. Without a type change,
  `Bounds(None, Some(5))` with `skip_serializing_if` was restored as `Bounds(Some(5), None)` if the state also had a NaN.
- **Cause:** Commit 4054ec35 accepted a tuple with fewer stored fields than its type, so that a field with a default could be appended. `serde` demands a default for
  every field after one with a default, so the compiler guides an insertion into a type that looks the same.
- **Fix:** That commit is reverted. The replica stops with its data intact, and the previous binary still starts.
- **Rejected:** Accepting a short tuple only if its last stored field has no default. That still shifts `(a, default b)` into `(a, c, default b)`.
- **Test:** `added_tuple_field_is_refused` and `omitted_tuple_field_is_refused_beside_a_nan` in `crates/vsrlog-core/tests/typed.rs`.
