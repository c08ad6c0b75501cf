# break5-3: an offline backup by root without `CAP_CHOWN` keeps an upgraded store from starting

- **Found by:** an independent tester (a model).
- **Symptom:** The backup of a store of release 0.2.0 succeeded, and the replica of another user then could not open `state.header`.
- **Cause:** The fix of break4-repairs-1 ignores a failed `fchown`, so the new copy belongs to root.
- **Fix:** None yet. An offline command could omit the copy, or remove one that it has created.
- **Test:** The reproduction `break5-3`, which is expected to fail.
