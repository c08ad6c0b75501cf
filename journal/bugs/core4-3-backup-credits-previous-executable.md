# core4-3: a backup from an upgraded replica credited new ops to its previous executable

- **Found by:** An independent tester (a model).
- **Symptom:** The backup came from a replica that was catching up after an upgrade. The restored cluster refused the executable that had executed
  the requests, and accepted the previous one, which answered with a fee of 1 instead of the acknowledged 1000.
- **Cause:** A superblock keeps its record until the replay has finished, while the log grows. The backup credited that record with the whole log.
- **Fix:** Backups and `force-new-cluster` credit it only up to the stored majority op, which a start limits to the head that it found.
- **Test:** The reproduction `core4-3`.
- **Cost:** The entries that a restarted replica has fetched before it is ready need `accepted_executable_op` if no other backup or directory covers them, also for an unchanged executable.
- **Limit:** A majority op of zero bounds nothing. A directory has it during its first start after release 0.2.0, so the bug remains for that start. A finished
  replica has it too while most voters have not finished theirs, so crediting nothing would refuse ordinary backups.
  The [fix of core4-4](core4-4-undone-upgrade-rewrites-state.md) narrows it: the replica invalidates its record once a ready voter names another executable. A voter of 0.2.0 names none.
  The reproduction `core4-3b` is expected to fail. It runs such voters, and the restored cluster answers 200 instead of the acknowledged 193.
