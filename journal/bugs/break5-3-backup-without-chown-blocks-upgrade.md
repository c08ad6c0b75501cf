# break5-3: an offline backup by root without `CAP_CHOWN` keeps an upgraded store from starting

- **Found by:** an independent tester (a model).
- **Symptom:** The backup of a store of release 0.2.0 succeeded, and the replica of another user then could not open `state.header`.
- **Cause:** The fix of break4-repairs-1 ignores a failed `fchown`, so the new copy belongs to root.
- **Fix:** A process that may not write the existing copy replaces it. It does so when it would first overwrite the content, so a damaged header keeps its copy.
- **Rejected:** An offline command that creates no copy. It writes the header too, and a power loss could then destroy it. Removing the copy at its end fails if it is killed.
- **Cost:** None. Until the replica has started, it cannot restore a damaged header from a copy that only root can read.
- **Test:** The reproduction `break5-3`.
