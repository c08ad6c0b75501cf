# final1-1: the documented build of `fernhollow-audit` fails

- **Found by:** an independent tester (a model).
- **Symptom:** `cargo build -p fernhollow-audit` did not find `fernhollow::Ledger`.
- **Cause:** The crate did not enable the feature `server`. A build of the workspace unifies the features, and hid that.
- **Fix:** It enables that feature.
- **Test:** `scripts/check-features.sh` now checks that crate alone.
- **Cost:** None.
