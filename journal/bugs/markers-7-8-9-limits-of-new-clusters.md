# Three faults of restored and forced clusters (open)

An independent tester (a model) found them on real processes. No fix was attempted, and no test shows them.

| Id | Symptom | Cause |
|---|---|---|
| markers-7 | `restore` or `force-new-cluster` succeeds with less than one log segment of free space and an empty log. The cluster then serves neither reads nor `trim` until it gets space. | No log segment is allocated without an append, so the first view cannot start. |
| markers-8 | In a forced cluster, `verify` names damaged ops that `import-log --skip-ops` does not accept, and advises a repair that no peer makes for a preserved log. | `verify_data` returns stored ops instead of original ones. |
| markers-9 | `import-log` does not exit on a forced cluster whose disk has no room for a checkpoint. | By reading, `wait_for_checkpoint` has no deadline, and the new directory has no reserve. |
