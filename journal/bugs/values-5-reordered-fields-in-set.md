# Reordered fields in a `BTreeSet` stop the replicas

- **Found by:** an independent tester (a model).
- **Symptom:** A documented compatible change was refused.
- **Cause:** A derived `Ord` follows the declaration, and the bytes did not tell a set from a `Vec`, whose order must be kept.
- **Fix:** A set whose elements have fields or variants has its own tag, and may be restored as a set in any order.
- **Test:** `set_accepts_reordered_fields_and_variants` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** The format has a new tag. An older checkpoint lacks it, so the type may be reordered only after the next checkpoint.
