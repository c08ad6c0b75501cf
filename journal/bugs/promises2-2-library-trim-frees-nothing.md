# promises2-2: a deletion through a client library frees nothing on an idle cluster

This bug is open.

- **Found by:** a model that [compared the earlier promises with the code](../restored-promises.md).
- **Symptom:** After Python's `trim` of 16 MiB, the history kept its size. The `trim` command freed space.
- **Cause:** Segments are freed only after a checkpoint. The commands request one, and the clients' methods do not. Only the Rust client has `request_checkpoint`.
- **Not fixed, because:** No fix has been attempted.
- **Test:** The reproduction `promises2-2`, which is expected to fail.
