# promises2-1: `verify` misses damage in an embedded store

- **Found by:** a model that [compared the earlier promises with the code](../restored-promises.md).
- **Symptom:** With damaged values in `state.redb`, `verify` exited with 0. It printed that the store's chunks were not read.
- **Cause:** `verify` read the log and the chunk files, and did not open `store/`.
- **Fix:** It opens the store through the program's state machine, as an offline backup does.
- **Cost:** It reads the whole store, and opening one rewrites its header, so the command needs the replica's user.
- **Test:** The reproduction `promises2-1`.
