# promises2-5: an unreadable interrupted log write needs an operator

This bug is open.

- **Found by:** a model that [compared the earlier promises with the code](../restored-promises.md).
- **Symptom:** A replica whose interrupted write was unreadable exited at its next start, although both peers ran and had the whole log.
- **Cause:** The replica cannot tell such a write from an acknowledged one, so it [refuses its log](break-storage-2-unreadable-unfinished-write.md) before it asks a peer.
- **Not fixed, because:** Discarding the write without the peers [lost commits](limits-1-read-errors-truncate-log.md). A repair from the peers has not been attempted.
- **Test:** The reproduction `promises2-5`, which is expected to fail.
