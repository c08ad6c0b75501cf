# The name of an existing directory was never synced

- **Found by:** An independent tester (a model), with a file system that gives only the guarantees of POSIX. It did not show on ext4 or XFS.
- **Symptom:** The operator created the data directories and the backup directory with `mkdir`. After an acknowledged append, a backup and a power loss, all of them were gone.
- **Cause:** Three separate functions synced the parents of only those directories that they had just created. `certificate issue --output-directory` and `mark-archive` synced none.
- **Fix:** One function syncs every ancestor, along the given path and along the resolved one. It skips a directory that the user may not read, or whose file system has no `fsync`.
- **Failed first:** Resolving the path with `canonicalize` broke every directory that is reached through `/proc/PID/root`, as in another mount namespace. The function follows `..` instead.
- **Audit:** Every other creation, rename and deletion in the libraries and the commands was read. Each is followed by a sync of its directory, or may be lost:
  lock files, the reserve, sockets, spill files, restart records, logs, and a backup's update marker, whose return only repeats the update.
- **Not covered:** An unreadable parent cannot be synced. [The source of a bind mount](break-storage-3-bind-mount-source-not-synced.md) is synced only if another mount shows it.
- **Tests:** The reproductions `power-3` and `power-5`.
- **Cost:** One `fsync` for each component of the path, at each start and each such command.
