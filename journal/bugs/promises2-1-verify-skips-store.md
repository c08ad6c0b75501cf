# promises2-1: `verify` misses damage in an embedded store

This bug is open.

- **Found by:** a model that [compared the earlier promises with the code](../restored-promises.md).
- **Symptom:** With damaged values in `state.redb`, `verify` exited with 0. It printed that the store's chunks were not read.
- **Cause:** `verify` reads the log and the chunk files, and does not open `store/`.
- **Not fixed, because:** No fix has been attempted.
- **Test:** The reproduction `promises2-1`, which is expected to fail.
